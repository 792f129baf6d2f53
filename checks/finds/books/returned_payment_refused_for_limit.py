"""With the source bank, a customer's payment is returned after new invoices have used the freed limit. Recording that bank row as returned is refused
for the limit, so the debt stays too low. The control has room in the limit."""

import driver
from books_support import Circle, RequestError, compare_results
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.call_api(
            "PUT",
            f"/v1/trustlines/{bakery.get_trustline_id(mill)}/limits",
            {"accepted_limit": "5000.00" if options.control else "1500.00"},
        )
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-101", -19, 10, 1000, 1000)])
        mill.import_bank_rows([(-12, "Bakery", "INV-101", 1000)], -20, -10)
        mill.import_invoices([(bakery, "INV-102", -9, 20, 1000, 1000)])
        mill.import_bank_rows([(-8, "Bakery", "Return INV-101", -1000)], -9, -1)
        try:
            mill.resolve_transfer(mill.list_transfers()[0], "returned")
        except RequestError as error:
            print(error)
        trustline = mill.get_trustline(bakery)
        debt = parse_amount(trustline["balance"]) + parse_amount(trustline["receivables"]["over_limit"])
        return compare_results(("balance plus over_limit", "2000.00", format_amount(debt)))


driver.run_main(run_scenario, control=0)
