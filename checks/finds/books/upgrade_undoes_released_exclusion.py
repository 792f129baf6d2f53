# Expected failure: bug 12418
# Not in CI: it needs release 0.5.0
"""Under release 3634e900 (SINBROOK_OLD), the owner releases an invoice with the status Direct debit. After the upgrade, the same file
excludes it again. The control uses the new program from the start."""

import os

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    driver.BINARY = os.environ["SINBROOK" if options.control else "SINBROOK_OLD"]
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        rows = [(bakery, "INV-1", -10, 30, 100, 100, "Direct debit")]
        mill.import_invoices(rows, "Status", posted_day=-1)
        assert mill.node.run_command("exclude", bakery.name, "INV-1", "--release").returncode == 0
        for node in circle.nodes:
            node.stop_process()
            node.binary = os.environ["SINBROOK"]
            node.start_process()
        circle.wait_until_idle()
        mill.import_invoices(rows, "Status", posted_day=-1)
        return compare_results(("clearable", "100.00", mill.get_trustline(bakery)["receivables"]["clearable"]))


driver.run_main(run_scenario, control=0)
