"""With the source typed, an invoice is posted at its total, but a credit note of 500 that is partly applied to it only at its open 200. The question
after the attestation has 100 of the missing 300, so credited debt is set off. The control's credit note is not applied yet."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        applied_amount = 0 if options.control else 300
        report = mill.import_invoices(
            [
                (bakery, "INV-101", -12, 30, 1000, 1000 - applied_amount, "Invoice"),
                (bakery, "CN-7", -4, -4, -500, applied_amount - 500, "Credit Note"),
            ],
            "Type",
        )
        print(describe_rows(report))
        if has_flagged_row(report, "CN-7"):
            return 0
        circle.advance_to_day(2)
        mill.post_day(1)
        print(
            "balance:",
            mill.get_balance(bakery),
            "transfers:",
            [(transfer["amount"], transfer["message"]) for transfer in mill.list_transfers("all")],
        )
        excess = max(0, parse_amount(bakery.offer_opposite_invoice(mill, 1000)) - 50000)
        return compare_results(("set-offs beyond the true debt of 500.00", "0.00", format_amount(excess)))


driver.run_main(run_scenario, control=0)
