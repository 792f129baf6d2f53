"""With the source bank, a customer pays 8,820 of 9,000 weeks early, and gets a credit note for its cash discount of 2%. It keeps its window,
so its next invoice is set off. In the control the credit note is entered before the bank statement."""

# Expected failure: bug 13906

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-101", -18, 12, 9000, 9000), (bakery, "INV-102", -6, 24, 1000, 1000)])
        steps = [
            lambda: mill.import_bank_rows([(-13, "Bakery", "INV-101", 8820)], -20, -2),
            lambda: mill.post_document(bakery, "credit_note", "CN-1", 180, invoice="INV-101"),
        ]
        for step in reversed(steps) if options.control else steps:
            step()
        mill.import_bank_rows([(-1, "Bank", "Fee", -5)], -1, -1)
        print(mill.list_open_invoices(bakery))
        return compare_results(
            ("set-offs of an early payer's invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000))
        )


driver.run_main(run_scenario, control=0)
