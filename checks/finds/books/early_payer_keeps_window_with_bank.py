"""With the source bank, a customer that has paid 90% of its debt weeks before it was due keeps its window, so its next invoice is set off.
The control has the same history with the source books."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        first_row, second_row = (bakery, "INV-101", -18, 12, 9000, 9000), (bakery, "INV-102", -6, 24, 1000, 1000)
        if options.control:
            mill.import_complete_export([first_row], -16)
            mill.import_complete_export([second_row], -1)
        else:
            mill.set_source("bank", -20)
            mill.import_invoices([first_row, second_row])
            mill.import_bank_rows([(-13, "Bakery", "INV-101", 9000)], -20, -1)
        return compare_results(
            ("set-offs of an early payer's invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000))
        )


driver.run_main(run_scenario, control=0)
