"""With the source bank, an invoice is issued and fully credited between two imports. The sales list skips the invoice but books its credit note,
so the other invoices fall by that amount. The control imports the invoice once before it is credited."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        open_row = (bakery, "INV-101", -12, 30, 1000, 1000, "Invoice", "Open")
        mill.import_invoices(
            [open_row] + [(bakery, "INV-102", -6, 30, 400, 400, "Invoice", "Open")] * options.control, "Type,Status"
        )
        report = mill.import_invoices(
            [
                open_row,
                (bakery, "INV-102", -6, 30, 400, 0, "Invoice", "Credited"),
                (bakery, "CN-7", -4, -4, -400, 0, "Credit Note", "Paid"),
            ],
            "Type,Status",
        )
        print("rows:", describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        if not options.control and (has_flagged_row(report, "INV-102") or has_flagged_row(report, "CN-7")):
            return 0
        circle.advance_to_day(2)
        mill.import_bank_rows([(0, "Landlord", "Rent", -50)], -20, 1)
        print("transfers:", [(transfer["amount"], transfer["message"]) for transfer in mill.list_transfers("all")])
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
