"""With the source bank, a credit of a stranger whose name contains the customer's name is booked as that customer's payment, without a question.
The control's stranger has another name."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Weber GmbH"], [("Mill", "Weber GmbH")], options.base_port) as circle:
        mill, customer = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices([(customer, "INV-101", -12, 30, 1000, 1000)])
        report = mill.import_bank_rows(
            [(-5, "Schulz Catering AG" if options.control else "Weber Catering AG", "Order 5512", 750)], -20, -1
        )
        print(
            "rows:",
            [(item["counterparty"], item["peer_name"], item["state"], item["effect"]) for item in report["items"]],
        )
        return compare_results(("balance", "1000.00", mill.get_balance(customer)))


driver.run_main(run_scenario, control=0)
