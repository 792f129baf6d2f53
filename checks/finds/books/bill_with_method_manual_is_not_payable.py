"""Complete payables have a bill whose Payment Method is Manual. It counts as zero, so no set-off and no run pays it. The control's method
is Bank Transfer."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.post_document(mill, "invoice", "B-1", 1000, issue_date=circle.format_date(-9))
        row = (bakery, "B-1", -9, 20, 1000, 1000, "Bank Transfer" if options.control else "Manual")
        mill.import_complete_export([row], -1, side="payables", extra_columns="Payment Method")
        return compare_results(("clearable", "1000.00", mill.get_trustline(bakery)["payables"]["clearable"]))


driver.run_main(run_scenario, control=0)
