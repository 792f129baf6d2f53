"""With the source bank, a payment without an invoice number closes the oldest invoice. When the books then void that invoice, its row is skipped
instead of held, and the invoice that the customer has paid is set off. The control's payment names its invoice."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices(
            [(bakery, "INV-101", -12, 30, 700, 700, "Open"), (bakery, "INV-102", -10, 40, 1000, 1000, "Open")], "Status"
        )
        mill.import_bank_rows([(-5, "Bakery", "INV-102" if options.control else "Flour", 1000)], -20, -1)
        # The books have INV-102 as paid and INV-101 as void, so the customer owes nothing. No credit note exists.
        report = mill.import_invoices(
            [(bakery, "INV-101", -12, 30, 700, 0, "Void"), (bakery, "INV-102", -10, 40, 1000, 0, "Paid")], "Status"
        )
        print("rows:", describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        if not options.control and has_flagged_row(report, "INV-101"):
            return 0
        circle.advance_to_day(2)
        mill.import_bank_rows([(0, "Landlord", "Rent", -50)], 0, 1)
        print("transfers:", [(transfer["amount"], transfer["message"]) for transfer in mill.list_transfers("all")])
        return compare_results(("set-offs of paid or void invoices", "0.00", bakery.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
