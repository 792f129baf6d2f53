"""A customer announced its first instalment under the invoice's number, and that announcement has ended. Its bank import skips the debit of the second
instalment as announced, so the paid rest is set off. The control's announcement has another reference."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        reference = "PAY-555" if options.control else "INV-101"
        mill.post_document(bakery, "invoice", "INV-101", 1000)
        bakery.post_document(mill, "announcement", reference, 400, invoices=["INV-101"])
        mill.post_document(bakery, "payment", "TX-1", 400, announcement=reference)
        circle.advance_to_day(3)
        report = bakery.import_bank_rows([(3, "Mill", "INV-101 rest", -600)])
        print(
            "rows:",
            [(item["amount"], item["effect"]) for item in report["items"]],
            "skipped:",
            [(row["amount"], row["reason"]) for row in report["skipped"]],
        )
        return compare_results(("set-offs of the paid rest", "0.00", bakery.offer_opposite_invoice(mill, 600)))


driver.run_main(run_scenario, control=0)
