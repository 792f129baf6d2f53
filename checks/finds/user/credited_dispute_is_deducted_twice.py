# Expected failure: bug 10808
"""With the source books, the supplier settles a dispute of 300.00 by a credit note. The dispute stays open on the reduced
invoice, so the payment run transfers 400.00 of the 700.00 that is owed."""

import driver
from user_support import OPEN_ITEMS_HEADER, Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date

        def import_open_amount(day, open_amount):
            file_name = circle.write_file(
                "open.csv", OPEN_ITEMS_HEADER, f"Bakery,M1,{get_date(-20)},{get_date(10)},1000.00,{open_amount}"
            )
            circle.run(
                "Mill",
                "import",
                file_name,
                "--complete",
                "--posted-through",
                get_date(day - 1),
                "--set-offs-through",
                "none",
                "--collected-customers",
                "none",
                is_checked=True,
            )

        circle.run("Mill", "source", "books", is_checked=True)
        import_open_amount(0, "1000.00")
        if not options.control:
            circle.run("Bakery", "dispute", "Mill", "D1", "--invoice", "M1", "--amount", 300, is_checked=True)
        circle.advance_to_morning(2)
        circle.run("Mill", "credit-note", "Bakery", "C1", 300, "--invoice", "M1", is_checked=True)
        circle.advance_to_morning(4)
        import_open_amount(4, "700.00")
        paid_cents, _ = circle.run_payments("Bakery", 10)
        return compare_amounts("Transfer for M1", 70000, paid_cents)


driver.run_main(run_scenario, control=0)
