"""With the source books, an invoice is first exported with a mistyped later date. The next export corrects the date, and the one after it omits the paid
invoice, but it stays in the balance. The control has no mistyped date."""

import driver
from books_support import Circle, compare_results, describe_rows, pass_on_refusal


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        issue_day = -12 if options.control else 19
        with pass_on_refusal():
            mill.import_complete_export([(bakery, "INV-101", issue_day, issue_day + 30, 1000, 1000)], -10, confirm=True)
            print(
                describe_rows(mill.import_complete_export([(bakery, "INV-101", -12, 18, 1000, 1000)], -6, confirm=True))
            )
        mill.import_complete_export([], -1, confirm=True)
        return compare_results(("balance after an export without open items", "0.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
