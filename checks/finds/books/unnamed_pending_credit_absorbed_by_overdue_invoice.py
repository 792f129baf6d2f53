# Expected failure: bug 10535
"""With the source books, a reported bank credit without a number lowers nothing that is clearable while an overdue invoice is open, so the invoice
that it has paid is set off. The control has no overdue invoice."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        overdue_rows = [] if options.control else [(bakery, "INV-100", -60, -30, 2500, 2500)]
        mill.import_complete_export(overdue_rows + [(bakery, "INV-101", -12, 30, 1000, 1000)], -3)
        print(
            [
                (item["amount"], item["effect"])
                for item in mill.import_bank_rows([(-2, "Bakery", "Flour", 1000)])["items"]
            ]
        )
        set_off_amount = bakery.offer_opposite_invoice(mill, 1000)
        mill.import_complete_export(overdue_rows, -1, confirm=True)
        account = mill.get_trustline(bakery)["receivables"]
        return compare_results(
            ("set-offs of the paid invoice", "0.00", set_off_amount),
            ("paid twice after the next export", "0.00", account["paid_twice"]),
        )


driver.run_main(run_scenario, control=0)
