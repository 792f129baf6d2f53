"""With the source books, an invoice that was mistyped as 48.00 is corrected to 480.00 in the next export. After a later export and the
approval of the customer, which docs/import.md names as the conditions, the payment run still transfers only 48.00."""

import driver
from user_support import OPEN_ITEMS_HEADER, Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date

        def import_invoice(day, amount):
            circle.advance_to_morning(day)
            file_name = circle.write_file(
                "open.csv", OPEN_ITEMS_HEADER, f"Bakery,M1,{get_date(-1)},{get_date(29)},{amount},{amount}"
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
        import_invoice(0, "480.00" if options.control else "48.00")
        import_invoice(1, "480.00")
        circle.run("Bakery", "approve", "Mill", "M1")
        import_invoice(7, "480.00")
        circle.run("Bakery", "approve", "Mill", "M1")
        for name in ("Bakery", "Mill"):
            circle.run(name, "attention")
        paid_cents, _ = circle.run_payments("Bakery", 40)
        return compare_amounts("Transfer for M1", 48000, paid_cents)


driver.run_main(run_scenario, control=0)
