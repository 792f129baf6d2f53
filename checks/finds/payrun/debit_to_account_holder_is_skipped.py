"""A supplier's approved account is in its owner's name, and its invoice numbers have no letters. The customer pays by hand with the text 'Invoice 1001', and imports the row. It is skipped, and a run pays again.
In the control the number has a prefix."""

import argparse

import driver
from payrun_support import IBANS, Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        number = "INV-1001" if options.control else "1001"
        firms.run_command(bakery, "approve-account", "Mill", "--iban", IBANS[0], "--holder", "Jo Smith", "--yes")
        firms.run_command(mill, "invoice", "Bakery", number, 1000, "--issue-date", firms.get_day(-5))
        print(firms.import_bank_rows(bakery, [(firms.get_day(), "Jo Smith", -1000, f"Invoice {number}")]).stdout)
        transfers, _ = firms.make_payment_run(bakery)
        return report_result("transferred for the paid invoice", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
