"""The five steps of "Start safely" in docs/bookkeeping.md lose the answer `--collected-customers Bakery` of step 3: step 5 switches set-offs on
without a warning, and an invoice of 900.00 that is collected by direct debit is set off. The control leaves that trustline out of step 5."""

import driver
from user_support import OPEN_ITEMS_HEADER, Circle, compare_amounts

PAIRS = [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")]


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Farm"], options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date
        for name in circle.firms:
            circle.run(name, "clearing", "off", is_checked=True)
            circle.run(name, "default-set-off", "--set-off", "off", is_checked=True)
        for supplier, customer in PAIRS:
            circle.connect_firms(supplier, customer, 5000)
        for supplier, customer in PAIRS:
            circle.run(supplier, "source", "books", is_checked=True)
            file_name = circle.write_file(
                "open.csv", OPEN_ITEMS_HEADER, f"{customer},A1,{get_date(-10)},{get_date(20)},900.00,900.00"
            )
            circle.run(
                supplier,
                "import",
                file_name,
                "--complete",
                "--posted-through",
                get_date(-1),
                "--set-offs-through",
                "none",
                "--collected-customers",
                "Bakery" if supplier == "Mill" else "none",
                is_checked=True,
            )
        for supplier, customer in PAIRS[options.control :]:
            for name, peer in [(supplier, customer), (customer, supplier)]:
                circle.run(name, "set-off", peer, "--set-off", "on", "--delay-hours", 24)
        for name in circle.firms:
            circle.run(name, "default-set-off", "--set-off", "on", "--delay-hours", 24, is_checked=True)
            circle.run(name, "clearing", "on", is_checked=True)
        circle.advance_to_morning(2)
        circle.wait_for_lifts()
        return compare_amounts(
            "Set off of the collected invoice", 0, driver.parse_amount(circle.get_line("Mill", "Bakery")["cleared"])
        )


driver.run_main(run_scenario, control=0)
