"""A credit note is typed with its date, and a sales list has its number and amount with the day before. The row is refused, and its amount
is kept out of set-offs although it is booked. The control has the same date."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.post_document(bakery, "invoice", "INV-1", 1000)
        mill.post_document(bakery, "credit_note", "CN-1", 300, issue_date=circle.format_date(0))
        day = 0 if options.control else -1
        mill.import_invoices([(bakery, "CN-1", day, day, 300, 300, "Credit Note")], "Type", posted_day=-1)
        return compare_results(("clearable", "700.00", mill.get_trustline(bakery)["receivables"]["clearable"]))


driver.run_main(run_scenario, control=0)
