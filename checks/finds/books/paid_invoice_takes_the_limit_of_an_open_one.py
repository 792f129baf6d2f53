"""With the source typed and a limit of 2,000, a sales list has a new invoice that is paid, and one that is open. The paid one is posted, so
the open one is refused although 1,500 are owed. The control's list omits the paid one."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        assert mill.node.run_command("limit", bakery.name, "--granted-limit", "2000").returncode == 0
        mill.import_invoices([(bakery, "INV-1", -60, 30, 500, 500)], posted_day=-9)
        paid_rows = [] if options.control else [(bakery, "INV-2", -8, 30, 1400, 0)]
        report = mill.import_invoices(paid_rows + [(bakery, "INV-3", -2, 30, 1000, 1000)])
        return compare_results(("state of INV-3", "saved", report["items"][-1]["state"]))


driver.run_main(run_scenario, control=0)
