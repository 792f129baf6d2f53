"""A supplier credits a whole invoice on Thursday evening, after its customer has switched off. On Friday both run, but two of the three
holders of the supplier do not, so the credit note stays queued and the payment run of the customer transfers the credited 1000.00."""

import driver
from user_support import Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port, ["Cafe", "Haulier", "Printer"]) as circle:
        circle.start_firms()
        circle.issue_invoice("Mill", "Bakery", "M1", 1000, -20)
        circle.advance_to_morning(3)
        circle.advance_to(3, 17)
        circle.firms["Bakery"].stop_process()
        circle.run("Mill", "credit-note", "Bakery", "C1", 1000, "--invoice", "M1", is_checked=True)
        circle.restart_overnight(4, [] if options.control else ["Cafe", "Haulier"])
        circle.run("Mill", "outbox")
        circle.run("Bakery", "trustline", "Mill")
        paid_cents, _ = circle.run_payments("Bakery", 10)
        return compare_amounts("Transfer for the credited invoice M1", 0, paid_cents)


driver.run_main(run_scenario, control=0)
