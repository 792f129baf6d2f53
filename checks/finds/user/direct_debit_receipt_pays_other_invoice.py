"""A supplier excludes an invoice of 1000.00 for a direct debit, and enters the collected 1000.00 without an invoice number. That
pays another invoice of 500.00 and leaves the excluded one open, so the payment run never pays the 500.00."""

import driver
from user_support import Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Mill", "Bakery", "M1", 1000, -10)
        circle.issue_invoice("Mill", "Bakery", "M2", 500, 0)
        if not options.control:
            circle.run("Mill", "exclude", "Bakery", "M1", is_checked=True)
        circle.run("Mill", "confirm-payment", "Bakery", "DD1", "--amount", 1000, "--unannounced", is_checked=True)
        circle.run("Mill", "invoices")
        paid_cents, _ = circle.run_payments("Bakery", 40)
        return compare_amounts("Transfer for the remaining debt", 50000, paid_cents)


driver.run_main(run_scenario, control=0)
