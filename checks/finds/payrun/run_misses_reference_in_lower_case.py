"""The supplier's bank prints a run's reference in lower case. The pending credit and the announcement both count, so the next run pays 0 of a bill of 800, and the payment can be cancelled.
The control keeps the letter case."""

import argparse

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000)
        (transfer,), _ = firms.make_payment_run(bakery)
        reference = transfer["reference"]
        firms.import_bank_rows(
            mill, [(firms.get_day(), "Bakery", 1000, reference if options.control else reference.lower())]
        )
        firms.run_command(mill, "invoice", "Bakery", "INV-102", 800)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        exit_code = firms.run_command(bakery, "cancel-payment", reference[:-5], "--yes", is_checked=False).returncode
        return max(
            report_result("transferred for INV-102", 800, sum_transfers(transfers)),
            report_result("exit code of cancel-payment", 1, exit_code),
        )


driver.run_main(run_scenario, control=0)
