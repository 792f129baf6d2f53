"""With the source bank, an opening invoice is posted because the statement has booked its payment. The row's message says that earlier bank rows
do not count, and advises to record that payment. The control's invoice is dated on the first bank day."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -10)
        rows = [(bakery, "INV-1", -10 if options.control else -35, -5, 500, 0), (bakery, "INV-3", -4, 26, 2000, 2000)]
        mill.import_invoices(rows)
        mill.import_bank_rows([(-6, "Bakery", "INV-1", 500)], -10, -1)
        messages = str(describe_rows(mill.import_invoices(rows)))
        print(messages, mill.get_balance(bakery))
        return compare_results(
            ("advice to record the booked payment", False, "record as confirmed payments" in messages)
        )


driver.run_main(run_scenario, control=0)
