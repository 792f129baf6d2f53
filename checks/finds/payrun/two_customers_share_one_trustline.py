"""A complete export has the customers 'Weber GmbH' and 'Weber KG', and the peer calls itself 'Weber'. Both get onto its trustline, and the stranger's 5,000 are set off.
In the control the stranger has another name."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_sales_list
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Weber"], [(0, 1)]) as firms:
        dates = firms.get_day(-5), firms.get_day(30)
        rows = [
            ("Weber GmbH", "INV-101", *dates, 1000, 1000),
            ("Huber KG" if options.control else "Weber KG", "INV-102", *dates, 5000, 5000),
        ]
        import_files(
            firms, firms.nodes[0], write_sales_list(firms, rows), "--complete", "--posted-through", firms.get_day(-1)
        )
        amount = offer_opposite_invoice(firms, 6000)
        print(f"set off: expected at most 1000.00, got {amount}")
        return int(amount > 1000)


driver.run_main(run_scenario, control=0)
