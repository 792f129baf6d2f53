"""A customer pays 990 of 1,000 without a number, and the 10 are credited. A list then shows that invoice as Written off. The paid 990 are
kept out of set-offs, and the row stays held after the question is dismissed. The control's payment names the invoice."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        other_row = (bakery, "INV-2", -10, 40, 2000, 2000, "Open")
        mill.import_invoices([(bakery, "INV-1", -10, 30, 1000, 1000, "Open"), other_row], "Status", posted_day=-8)
        mill.post_document(bakery, "payment", "P", 990, invoices=["INV-1"] if options.control else [])
        mill.post_document(bakery, "credit_note", "CN-1", 10, invoice="INV-1")
        rows = [(bakery, "INV-1", -10, 30, 1000, 0, "Written off"), other_row]
        mill.import_invoices(rows, "Status", posted_day=-1)
        clearable = mill.get_trustline(bakery)["receivables"]["clearable"]
        for transfer in mill.list_transfers("all"):
            mill.resolve_transfer(transfer, "dismiss")
        states = [item["state"] for item in mill.import_invoices(rows, "Status", posted_day=-1)["items"]]
        return compare_results(
            ("clearable", "2000.00", clearable), ("held after the dismissal", False, "held" in states)
        )


driver.run_main(run_scenario, control=0)
