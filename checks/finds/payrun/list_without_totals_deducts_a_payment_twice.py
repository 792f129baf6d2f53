"""With the source bank, the sales list has only open amounts. An invoice of 1,000 is posted at its open 600, and the statement then books the 400 again, without a warning.
The control's list has the totals."""

import argparse

import driver
from imports_support import import_files
from payrun_support import Firms, report_result


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, day = firms.nodes[0], firms.get_day(-6)
        firms.run_command(mill, "source", "bank", "--from", day)
        lines = ["Customer,Invoice Number,Invoice Date,Open Amount", f"Bakery,INV-101,{day},600.00"]
        if import_files(
            firms, mill, firms.write_file([lines[0] + ",Total", lines[1] + ",1000.00"] if options.control else lines)
        ):
            return 0
        firms.import_bank_rows(
            mill,
            [(day, "Bank", -5, "Fee"), (firms.get_day(-3), "Bakery", 400, "INV-101")],
            "--posted-through",
            firms.get_day(-1),
        )
        return 0 if mill.list_items("/v1/transfers") else report_result("balance", 600, firms.get_balance(0, 1))


driver.run_main(run_scenario, control=0)
