# Expected failure: bug 12808
"""With the source bank, a list has only the column Amount Due. Its unpaid invoice of yesterday is refused, although the customer has paid
nothing at all. In the control the invoice is of today."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -5)
        row = f"Bakery,INV-1,{circle.format_date(options.control - 1)},{circle.format_date(30)},400.00"
        text = f"Customer,Invoice Number,Invoice Date,Due Date,Amount Due\n{row}\n"
        report = mill.call_api("POST", "/v1/imports", text.encode(), side="receivables", collected_customers="none")
        print([(item["state"], item.get("error")) for item in report["items"]])
        return compare_results(("balance", "400.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
