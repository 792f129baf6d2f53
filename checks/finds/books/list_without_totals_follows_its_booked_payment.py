"""With the source bank, INV-1 is open. A statement books 400 that name INV-2, which no list has had yet. A list of the new invoices, without totals,
then has INV-2 (1,000) at its open 600. It is posted, so the 400 count twice. The control's list also has INV-1."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        day = circle.format_date
        mill.set_source("bank", -10)
        mill.import_invoices([(bakery, "INV-1", -9, 30, 2000, 2000)])
        mill.import_bank_rows([(-3, "Bakery", "INV-2", 400)], -10, -1)
        lines = ["Customer,Invoice Number,Invoice Date,Due Date,Amount Due", f"Bakery,INV-2,{day(-6)},{day(30)},600.00"]
        lines += [f"Bakery,INV-1,{day(-9)},{day(30)},2000.00"] * options.control
        report = mill.call_api("POST", "/v1/imports", "\n".join(lines + [""]).encode(), side="receivables")
        print(describe_rows(report), "transfers:", mill.list_transfers())
        return (
            0 if has_flagged_row(report, "INV-2") else compare_results(("balance", "2600.00", mill.get_balance(bakery)))
        )


driver.run_main(run_scenario, control=0)
