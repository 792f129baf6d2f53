"""With default settings, 2400.00 is typed for an invoice of 240.00 and is set off in seconds. No command undoes that. The credit note must be
saved without the customer's help, its answer must name the amount that is set off, and that credit must pay the next invoice."""

import driver
from user_support import Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Farm", "Mill", "F1", 3000, 0)
        circle.issue_invoice("Bakery", "Farm", "B1", 2500, 0)
        circle.issue_invoice("Mill", "Bakery", "M1", 240 if options.control else 2400, 0)
        circle.wait_for_lifts()
        if not options.control:
            result = circle.run("Mill", "credit-note", "Bakery", "C1", 2160, "--invoice", "M1")
            if result.returncode or "2160.00 of this debt is set off already" not in result.stdout:
                return True
        circle.advance_to_morning(2)
        circle.wait_for_lifts()
        circle.run("Bakery", "clearing", "off", is_checked=True)
        circle.issue_invoice("Mill", "Bakery", "M2", 840 if options.control else 3000, 2)
        paid_cents, _ = circle.run_payments("Bakery", 60)
        return compare_amounts("Transfer for M1 and M2", 84000, paid_cents)


driver.run_main(run_scenario, control=0)
