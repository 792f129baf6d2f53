"""A customer's payment is returned and recorded as such, and the customer pays it again. The second payment leaves the return invoice open,
and shows as paid twice with the advice to refund it. The control has no return."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-101", -19, 30, 1000, 1000)])
        mill.import_bank_rows([(-15, "Landlord", "Rent", -50)], -20, -9)
        assert bakery.offer_opposite_invoice(mill, 600) == "600.00", "600.00 were not set off"
        returned_rows = (
            [] if options.control else [(-8, "Bakery", "INV-101", 400), (-6, "Bakery", "Return INV-101", -400)]
        )
        mill.import_bank_rows(returned_rows + [(-6, "Landlord", "Rent", -50)], -8, -5)
        for transfer in mill.list_transfers():
            mill.resolve_transfer(transfer, "returned")
        mill.import_bank_rows([(-2, "Bakery", "INV-101", 400), (-2, "Landlord", "Rent", -50)], -4, -1)
        print("attention:", [item["message"] for item in mill.node.list_items("/v1/attention")])
        account = mill.get_trustline(bakery)["receivables"]
        return compare_results(
            ("paid twice", "0.00", account["paid_twice"]), ("overpayment", "0.00", account["overpayment"])
        )


driver.run_main(run_scenario, control=0)
