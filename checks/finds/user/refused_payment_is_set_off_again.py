"""A loop has set off 50.00 of an invoice of 1000.00, and the customer transfers the whole 1000.00. On a one-way trustline
`confirm-payment` is refused in full for the limit, so the paid 950.00 stays clearable and the next loop sets it off."""

import driver
from user_support import Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Mill", "Bakery", "M1", 1000, 0)
        circle.issue_invoice("Farm", "Mill", "F1", 3000, 0)
        if not options.control:
            circle.issue_invoice("Bakery", "Farm", "B1", 50, 0)
        circle.wait_for_lifts()
        circle.advance_to_morning(2)
        earlier_amount = circle.get_set_off_amount("Mill", "Bakery")
        arguments = [
            "confirm-payment",
            "Bakery",
            "T1",
            "--amount",
            1000,
            "--invoice",
            "M1",
            "--unannounced",
            "--value-date",
            circle.get_date(2),
        ]
        if circle.run("Mill", *arguments).returncode:
            circle.run("Mill", *arguments, "--raise-limit", "--yes")
        circle.run("Mill", "trustline", "Bakery")
        circle.issue_invoice("Bakery", "Farm", "B2", 2000, 2)
        circle.wait_for_lifts()
        circle.advance_to_morning(3)
        circle.run("Mill", "status")
        later_amount = circle.get_set_off_amount("Mill", "Bakery") - earlier_amount
        return compare_amounts("Set off of M1 after Mill has entered its payment", 0, later_amount)


driver.run_main(run_scenario, control=0)
