"""With the source books, an export corrects an invoice's due date to yesterday. The window still follows the first date, so the overdue invoice is set off.
The control's first export has the right date."""

import driver
from books_support import Circle, compare_results, describe_rows, pass_on_refusal


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_complete_export([(bakery, "INV-101", -15, -1 if options.control else 45, 1000, 1000)], -14)
        with pass_on_refusal():
            print(
                describe_rows(mill.import_complete_export([(bakery, "INV-101", -15, -1, 1000, 1000)], -1, confirm=True))
            )
        return compare_results(("set-offs outside the window", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
