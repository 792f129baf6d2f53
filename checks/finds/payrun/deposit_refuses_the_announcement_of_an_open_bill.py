"""Mill's books have an open bill of 500.00, and a deposit of 2,000.00 for another order, which pays no invoice with the source books.
Bakery cannot announce its transfer for the bill. The control has no deposit."""

import driver
from payrun_support import Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "source", "books")
        day = firms.get_day()
        rows = [("Bakery", "INV-1", day, day, 500)] + (
            [] if options.control else [("Bakery", "DEP-1", day, day, -2000)]
        )
        firms.import_open_items(mill, rows, "--collected-customers", "none")
        print("open:", firms.list_open_amounts(bakery, "payable"))
        status, body = firms.post_document(1, 0, "announcement", "PAY-1", 50000, invoices=["INV-1"])
        print(body)
        return report_result("the status of the announcement", 201, status)


driver.run_main(run_scenario, control=0)
