"""A customer pays 500.00 by a transfer that names no invoice, its `typed` supplier books it, and the customer imports its bank statement.
The debit is then deducted from the next invoice too: no payment run pays that, and neither attention list names it."""

import driver
from user_support import BANK_HEADER, Triangle


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.issue_invoice("Mill", "Bakery", "M1", 500, -25)
        circle.advance_to_morning(3)
        circle.run(
            "Mill",
            "confirm-payment",
            "Bakery",
            "T1",
            "--amount",
            500,
            "--invoice",
            "M1",
            "--unannounced",
            "--value-date",
            circle.get_date(3),
            is_checked=True,
        )
        circle.advance_to_morning(7)
        if not options.control:
            circle.run(
                "Bakery",
                "bank-statement",
                circle.write_file("bank.csv", BANK_HEADER, f"{circle.get_date(2)},Mill,Flour December,-500.00"),
                "--yes",
                is_checked=True,
            )
        circle.issue_invoice("Mill", "Bakery", "M2", 500, 7)
        paid_cents = 0
        for day in (32, 67):
            circle.advance_to_morning(day)
            paid_cents += circle.run_payments("Bakery", day + 6)[0]
        attention_items = circle.list_attention_items("Mill", "Bakery")
        print(
            f"Expected 500.00 for M2 by 30 days after its due date, or an attention item; got {driver.format_amount(paid_cents)} and {len(attention_items)} items"
        )
        return paid_cents != 50000 and not attention_items


driver.run_main(run_scenario, control=0)
