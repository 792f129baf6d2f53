"""After an opening export and the change to bank, an invoice that is written later with a date within that export is skipped for good.
Its payment is booked, so the other invoices fall by that amount. The control's invoice is dated one day later."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_complete_export([(bakery, "INV-101", -20, 30, 1000, 1000)], -10)
        mill.set_source("bank")
        mill.import_bank_rows([(-8, "Landlord", "Rent", -50)], -9, -7)
        report = mill.import_invoices([(bakery, "INV-102", -9 if options.control else -10, 30, 400, 400)])
        print("rows:", describe_rows(report), "skipped:", [(row["number"], row["reason"]) for row in report["skipped"]])
        if has_flagged_row(report, "INV-102"):
            return 0
        mill.import_bank_rows([(-3, "Bakery", "INV-102", 400)], -6, -1)
        print("open invoices:", mill.list_open_invoices(bakery), "transfers:", mill.list_transfers("all"))
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
