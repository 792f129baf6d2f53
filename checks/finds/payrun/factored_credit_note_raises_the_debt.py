"""A Factur-X credit note of the type 396 (factored credit note) is posted as an invoice, so the debt rises by 300 instead of falling.
The control has the type 381."""

import argparse

import driver
from imports_support import import_files, write_cii
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill = firms.nodes[0]
        import_files(firms, mill, write_cii(firms, "F-101", 1000, -5, 393))
        import_files(
            firms, mill, write_cii(firms, "A-7", 300, -2, 381 if options.control else options.type_code, "F-101")
        )
        balance = firms.get_balance(0, 1)
        print(f"balance: expected 700.00, or 1000.00 after a refusal, got {balance}")
        return int(balance > 1000)


driver.run_main(run_scenario, control=0, type_code=396)
