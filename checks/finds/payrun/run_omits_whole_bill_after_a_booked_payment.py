# Expected failure: bug 12706
"""Bakery's weekly run pays 500.00. A week later Mill (source books) has booked that money, and its export, posted through 3 days
ago, has only a new due bill of 2,000.00. The next run pays nothing of it. In the control the export is posted through 2 days ago."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "source", "books")
        day = firms.get_day()
        firms.import_open_items(mill, [("Bakery", "INV-1", day, day, 500)], "--collected-customers", "none")
        assert sum_transfers(firms.make_payment_run(bakery)[0]) == 500
        firms.advance_days(7)
        day, posted_day = firms.get_day(-3), firms.get_day(-2 if options.control else -3)
        firms.import_open_items(mill, [("Bakery", "INV-2", day, day, 2000)], posted_through=posted_day)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("the run pays at least the undoubted 1,500.00", True, sum_transfers(transfers) >= 1500)


driver.run_main(run_scenario, control=0)
