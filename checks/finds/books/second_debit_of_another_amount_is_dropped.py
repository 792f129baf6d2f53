"""Two bank files have debits of 400 and 600 on one day for one bill, and neither shows the supplier's exact name. The second counts as
known, so the paid 600 are set off. The control has both rows in one file."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.post_document(mill, "invoice", "B-1", 1000)
        rows = [(-1, "", "Transfer B-1", -400), (-1, "", "Transfer B-1 rest", -600)]
        for file_rows in [rows] if options.control else [rows[:1], rows[1:]]:
            mill.import_bank_rows(file_rows)
        return compare_results(("set off", "0.00", mill.offer_opposite_invoice(bakery, 1000)))


driver.run_main(run_scenario, control=0)
