# Expected failure: bug 10807
"""With default settings, 2400.00 is typed for an invoice of 240.00 and is set off in seconds. Five minutes later the credit note is
refused for the limit, and the provisional amount becomes final although the customer has raised its limit and the credit note is saved."""

import driver
from user_support import Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Farm", "Mill", "F1", 3000, 0)
        circle.issue_invoice("Bakery", "Farm", "B1", 2500, 0)
        circle.issue_invoice("Mill", "Bakery", "M1", 240 if options.control else 2400, 0)
        circle.wait_for_lifts()
        arguments = ["credit-note", "Bakery", "C1", 2160, "--invoice", "M1", "--raise-limit"]
        if not options.control and circle.run("Mill", *arguments).returncode:
            circle.run("Bakery", "limit", "Mill", "--granted-limit", 2160, is_checked=True)
            circle.run("Mill", *arguments, is_checked=True)
        circle.wait_for_lifts()
        circle.advance_to_morning(2)
        circle.wait_for_lifts()
        circle.run("Bakery", "trustlines")
        return compare_amounts(
            "Set off of Bakery's receivable from Farm", 24000, circle.get_set_off_amount("Bakery", "Farm")
        )


driver.run_main(run_scenario, control=0)
