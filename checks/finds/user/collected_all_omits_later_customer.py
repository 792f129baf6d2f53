"""A supplier that factors all its invoices answers `--collected-customers all` in its first import. A customer and a supplier that join a week
later get set-offs without any question, so a factored invoice of 900.00 is set off. The control invites that customer first."""

import driver
from user_support import OPEN_ITEMS_HEADER, Circle, compare_amounts


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Farm", "Cafe"], options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date
        for supplier, customer in [("Mill", "Cafe"), ("Bakery", "Farm")] + [("Mill", "Bakery")] * options.control:
            circle.connect_firms(supplier, customer, 5000)
        rows = [
            f"Cafe,M1,{get_date(-5)},{get_date(25)},300.00,300.00",
            f"Bakery,M2,{get_date(8)},{get_date(38)},900.00,900.00",
        ]
        circle.run("Mill", "source", "books", is_checked=True)
        circle.run(
            "Mill",
            "import",
            circle.write_file("first.csv", OPEN_ITEMS_HEADER, rows[0]),
            "--complete",
            "--posted-through",
            get_date(-1),
            "--set-offs-through",
            "none",
            "--collected-customers",
            "all",
            is_checked=True,
        )
        circle.advance_to_morning(7)
        circle.connect_firms("Farm", "Mill", 5000)
        if not options.control:
            circle.connect_firms("Mill", "Bakery", 5000)
        circle.advance_to_morning(14)
        for supplier, customer in [("Bakery", "Farm"), ("Farm", "Mill")]:
            circle.run(supplier, "invoice", customer, "A1", 2000, "--due-date", get_date(44), is_checked=True)
        circle.run(
            "Mill",
            "import",
            circle.write_file("second.csv", OPEN_ITEMS_HEADER, *rows),
            "--complete",
            "--posted-through",
            get_date(13),
            "--set-offs-through",
            "none",
        )
        circle.wait_for_lifts()
        circle.run("Mill", "trustline", "Bakery")
        return compare_amounts(
            "Set off of the factored invoice M2", 0, driver.parse_amount(circle.get_line("Mill", "Bakery")["cleared"])
        )


driver.run_main(run_scenario, control=0)
