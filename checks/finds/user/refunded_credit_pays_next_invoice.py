"""A supplier refunds a credit note of 300.00, and records that with `resolve-transfer ID returned`. The credit stays open and pays
300.00 of the next invoice too, and no payment run pays the invoice `return ...`."""

import driver
from user_support import BANK_HEADER, Triangle, compare_amounts


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Mill", "Bakery", "M1", 1000, 0)
        circle.advance_to_morning(4)
        _, references = circle.run_payments("Bakery", 30)
        circle.advance_to_morning(7)
        circle.run("Mill", "confirm-payment", "Bakery", references[0], is_checked=True)
        if not options.control:
            circle.run("Bakery", "limit", "Mill", "--granted-limit", 300, is_checked=True)
            circle.run("Mill", "credit-note", "Bakery", "C1", 300, "--invoice", "M1", "--raise-limit", is_checked=True)
            circle.advance_to_morning(9)
            circle.run(
                "Mill",
                "bank-statement",
                circle.write_file("bank.csv", BANK_HEADER, f"{circle.get_date(8)},Bakery,Refund C1 M1,-300.00"),
                "--yes",
            )
            assert circle.record_refund("Mill").returncode == 0, "the refund was not recorded"
        circle.advance_to_morning(10)
        circle.issue_invoice("Mill", "Bakery", "M2", 800, 10)
        circle.run("Mill", "invoices")
        circle.advance_to_morning(11)
        paid_cents, _ = circle.run_payments("Bakery", 60)
        return compare_amounts("Transfer for the unpaid invoice M2", 80000, paid_cents)


driver.run_main(run_scenario, control=0)
