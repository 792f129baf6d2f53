"""A credit note of 200.00 names a bill whose transfer is announced and not yet confirmed. The next payment run pays the other
bill in full, so the customer transfers 1700.00 for a debt of 1500.00, and the supplier cannot confirm the second transfer."""

import driver
from user_support import Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Mill", "Bakery", "M1", 1000, -20)
        circle.issue_invoice("Mill", "Bakery", "M2", 700, -13)
        circle.advance_to_morning(4)
        first_cents, first_references = circle.run_payments("Bakery", 10)
        circle.advance_to_morning(7)
        if options.control:
            circle.run("Mill", "confirm-payment", "Bakery", first_references[0], is_checked=True)
        circle.run("Mill", "credit-note", "Bakery", "C1", 200, "--invoice", "M1", is_checked=True)
        circle.advance_to_morning(11)
        circle.run("Bakery", "trustline", "Mill")
        second_cents, second_references = circle.run_payments("Bakery", 17)
        for reference in ([] if options.control else first_references) + second_references:
            circle.run("Mill", "confirm-payment", "Bakery", reference)
        return compare_amounts("Sum of both transfers", 150000, first_cents + second_cents)


driver.run_main(run_scenario, control=0)
