"""In two-way trade, Bakery types 4000.00 for 400.00 and corrects that by a credit note five minutes later. It then owes 600.00,
but no payment run pays that, `announce-payment` is refused, and neither attention list names it."""

import driver
from user_support import Triangle


def run_scenario(options):
    with Triangle(options.base_port) as circle:
        circle.start_firms()
        circle.run("Mill", "limit", "Bakery", "--accepted-limit", 5000, is_checked=True)
        circle.run("Bakery", "limit", "Mill", "--granted-limit", 5000, is_checked=True)
        circle.issue_invoice("Mill", "Bakery", "M1", 1000, 0)
        circle.issue_invoice("Bakery", "Mill", "B1", 400 if options.control else 4000, 0)
        circle.wait_for_lifts()
        if not options.control:
            circle.run("Bakery", "credit-note", "Mill", "C1", 3600, "--invoice", "B1", is_checked=True)
        circle.advance_to_morning(39)
        circle.run("Bakery", "trustlines")
        attention_items = circle.list_attention_items("Mill", "Bakery")
        paid_cents, _ = circle.run_payments("Bakery", 45)
        if not paid_cents:
            circle.run("Bakery", "announce-payment", "Mill", "R1", "--amount", 600)
        print(
            f"Expected a transfer of 600.00 or an attention item; got {driver.format_amount(paid_cents)} and {len(attention_items)} items"
        )
        return paid_cents != 60000 and not attention_items


driver.run_main(run_scenario, control=0)
