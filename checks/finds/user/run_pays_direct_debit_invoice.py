"""A supplier answers with `--collected-customers` that it collects the invoices of a customer by direct debit, or has sold them to a
factor. The payment run of that customer still transfers 1000.00 to the supplier. The control uses `exclude` instead."""

import driver
from user_support import OPEN_ITEMS_HEADER, Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        get_date = circle.get_date
        circle.run("Mill", "source", "books", is_checked=True)
        file_name = circle.write_file(
            "open.csv", OPEN_ITEMS_HEADER, f"Bakery,M1,{get_date(-20)},{get_date(10)},1000.00,1000.00"
        )
        circle.run(
            "Mill",
            "import",
            file_name,
            "--complete",
            "--posted-through",
            get_date(-1),
            "--set-offs-through",
            "none",
            "--collected-customers",
            "none" if options.control else "Bakery",
            is_checked=True,
        )
        if options.control:
            circle.run("Mill", "exclude", "Bakery", "M1", is_checked=True)
        circle.advance_to_morning(4)
        paid_cents, _ = circle.run_payments("Bakery", 10)
        return compare_amounts("Transfer for the collected invoice M1", 0, paid_cents)


driver.run_main(run_scenario, control=0)
