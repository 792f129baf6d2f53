# Expected failure: bug 12135
"""A sales list shows 600 of 1,000 as open, and the owner records the 400, as the import advises. The cap falls to 200, so the run pays 200 of the 600 that both firms show.
The control records the payment before the list."""

import argparse

import driver
from imports_support import import_files, write_sales_list
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day(-6)
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000, "--issue-date", day)
        path = write_sales_list(firms, [("Bakery", "INV-101", day, day, 1000, 600)])
        if not options.control:
            import_files(firms, mill, path)
        firms.run_command(
            mill,
            "confirm-payment",
            "Bakery",
            "TX-1",
            "--unannounced",
            "--amount",
            400,
            "--invoice",
            "INV-101",
            "--value-date",
            firms.get_day(-2),
        )
        assert import_files(firms, mill, path, "--posted-through", firms.get_day()) == 0
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred", 600, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
