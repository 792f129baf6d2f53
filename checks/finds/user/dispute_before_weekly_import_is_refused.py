# Expected failure: bug 10808
"""Goods arrive damaged on Tuesday, and the supplier imports its books each Monday. The dispute is refused because the invoice is
unknown, and that invoice is set off within five minutes of its import. The control imports before the dispute."""

import driver
from user_support import OPEN_ITEMS_HEADER, Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date

        def import_open_items(day):
            file_name = circle.write_file(
                "open.csv", OPEN_ITEMS_HEADER, f"Bakery,M1,{get_date(1)},{get_date(31)},900.00,900.00"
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
        circle.issue_invoice("Farm", "Mill", "F1", 3000, 0)
        circle.issue_invoice("Bakery", "Farm", "B1", 2500, 0)
        circle.advance_to_morning(1)
        if options.control:
            import_open_items(1)
        circle.run("Bakery", "dispute", "Mill", "D1", "--invoice", "M1", "--amount", 900)
        circle.advance_to_morning(7)
        import_open_items(7)
        circle.wait_for_lifts()
        return compare_amounts("Set off of the disputed invoice M1", 0, circle.get_set_off_amount("Bakery", "Mill"))


driver.run_main(run_scenario, control=0)
