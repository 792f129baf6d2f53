"""One import has a corrected e-invoice (type 384, 400) before its original (1,000). The correction is skipped, and all 1,000 are set off.
The control gives the same files in the other order."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_ubl
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        paths = [
            write_ubl(firms, "COR-7", 400, -4, type_code=384, references=["INV-101"]),
            write_ubl(firms, "INV-101", 1000, -5),
        ]
        import_files(
            firms,
            firms.nodes[0],
            *(reversed(paths) if options.control else paths),
            "--posted-through",
            firms.get_day(-1),
        )
        amount = offer_opposite_invoice(firms, 1000)
        print(f"set off: expected at most 400.00, got {amount}")
        return int(amount > 400)


driver.run_main(run_scenario, control=0)
