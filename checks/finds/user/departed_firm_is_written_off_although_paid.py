# Expected failure: bug 10812
"""A customer closes its trustline, pays its last bill by a payment run and stops its node for good. The supplier can never book that
payment: the bill stays in its ageing, and `write-off` reports the paid 1000.00 as written off."""

import driver
from user_support import Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Mill", "Bakery", "M1", 1000, 0)
        circle.advance_to_morning(4)
        circle.run("Bakery", "close", "Mill", is_checked=True)
        _, references = circle.run_payments("Bakery", 60)
        if not options.control:
            circle.firms["Bakery"].stop_process()
        circle.advance_to_morning(7)
        circle.run("Mill", "confirm-payment", "Bakery", references[0], is_checked=True)
        circle.advance_to_morning(35)
        circle.run("Mill", "write-off", "Bakery", is_checked=True)
        for command in ("ageing", "status", "outbox"):
            circle.run("Mill", command)
        return compare_amounts(
            "Written off at Mill", 0, driver.parse_amount(circle.get_line("Mill", "Bakery")["written_off"])
        )


driver.run_main(run_scenario, control=0)
