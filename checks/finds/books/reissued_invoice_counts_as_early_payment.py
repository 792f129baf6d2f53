"""With the source bank, a customer pays INV-1 on its due date. The supplier credits it and issues it again as INV-2, which that credit settles.
That counts as an early payment, so INV-3 has no window. In the control the credit note follows INV-2."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-1", -19, -9, 1000, 1000)])
        mill.import_bank_rows([(-9, "Bakery", "INV-1", 1000)], -20, -8)
        steps = [
            lambda: mill.post_document(bakery, "credit_note", "CN-1", 1000),
            lambda: mill.import_invoices([(bakery, "INV-2", -7, 23, 1000, 1000)]),
        ]
        for step in reversed(steps) if options.control else steps:
            step()
        mill.import_invoices([(bakery, "INV-3", -6, 24, 1000, 1000)])
        mill.import_bank_rows([(-1, "Bank", "Fee", -5)], -7, -1)
        print(mill.list_open_invoices(bakery))
        return compare_results(
            ("set-offs of a punctual payer's invoice", "1000.00", bakery.offer_opposite_invoice(mill, 1000))
        )


driver.run_main(run_scenario, control=0)
