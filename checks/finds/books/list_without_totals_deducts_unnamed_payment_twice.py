"""With the source bank, a list without totals shows INV-1 as unpaid, and INV-2 (1,000) at its open 600. The statement's credit of 400 names
no invoice, and is booked again without a question. The control's list has the totals."""

import driver
from books_support import Circle, compare_results, describe_rows, has_flagged_row


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        day = circle.format_date
        mill.set_source("bank", -7)
        lines = [
            ("Customer,Invoice Number,Invoice Date,Due Date,Amount Due", ",Total"),
            (f"Bakery,INV-1,{day(-12)},{day(30)},2000.00", ",2000.00"),
            (f"Bakery,INV-2,{day(-6)},{day(30)},600.00", ",1000.00"),
        ]
        text = "".join(line + total * options.control + "\n" for line, total in lines)
        report = mill.call_api("POST", "/v1/imports", text.encode(), side="receivables", collected_customers="none")
        print(describe_rows(report))
        if has_flagged_row(report, "INV-2"):
            return 0
        mill.import_bank_rows([(-3, "Bakery", "Deposit for the oven", 400)], -7, -1)
        print("transfers:", mill.list_transfers())
        return 0 if mill.list_transfers() else compare_results(("balance", "2600.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
