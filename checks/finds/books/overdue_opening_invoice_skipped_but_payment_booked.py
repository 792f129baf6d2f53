"""With source bank --from DAY, the first sales list has an invoice that was due before DAY, and paid after it. The invoice is skipped and
its payment is booked, so the other invoices fall by that amount. The control's invoice is due after DAY."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -10)
        report = mill.import_invoices(
            [(bakery, "INV-101", -40, 30 if options.control else -12, 400, 0), (bakery, "INV-102", -6, 30, 1000, 1000)]
        )
        print("rows:", describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        if has_flagged_row(report, "INV-101"):
            return 0
        mill.import_bank_rows([(-5, "Bakery", "INV-101", 400)], -10, -1)
        print("open invoices:", mill.list_open_invoices(bakery), "transfers:", mill.list_transfers("all"))
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
