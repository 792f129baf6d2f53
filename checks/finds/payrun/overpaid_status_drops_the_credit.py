"""A complete export has an invoice with the open amount -200 and the status Overpaid, and another of 1,000. The credit is dropped, and 1,000 are set off for a debt of 800.
The control's row has the status Open."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_sales_list
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        dates = firms.get_day(-5), firms.get_day(30)
        rows = [
            ("Bakery", "INV-101", *dates, 500, -200, "Open" if options.control else options.status),
            ("Bakery", "INV-102", *dates, 1000, 1000, "Open"),
        ]
        import_files(
            firms,
            firms.nodes[0],
            write_sales_list(firms, rows, "Status"),
            "--complete",
            "--posted-through",
            firms.get_day(-1),
        )
        amount = offer_opposite_invoice(firms, 1000)
        print(f"set off: expected at most 800.00, got {amount}")
        return int(amount > 800)


driver.run_main(run_scenario, control=0, status="Overpaid")
