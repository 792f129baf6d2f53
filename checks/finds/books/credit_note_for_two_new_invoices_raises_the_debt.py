"""With the source typed, a sales list has two new invoices and one credit note that has closed both. The invoices are posted at their
totals and the credit note is skipped. In the control it has closed one invoice of its amount."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        rows = [(bakery, "INV-10", -20, 30, 1000, 1000, "Invoice")]
        mill.import_invoices(rows, "Type", posted_day=-10)
        totals = [300] if options.control else [200, 100]
        rows += [(bakery, f"INV-{11 + index}", -5, 30, total, 0, "Invoice") for index, total in enumerate(totals)]
        rows.append((bakery, "CN-1", -3, -3, 300, 0, "Credit Note"))
        print(describe_rows(mill.import_invoices(rows, "Type", posted_day=-1)))
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
