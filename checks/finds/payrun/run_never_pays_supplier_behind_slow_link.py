"""A supplier is connected over a round trip of 5 s, which the documents allow. Each run releases its announcement before that is saved, and pays nothing.
The control has a round trip of 1 s."""

import argparse
from decimal import Decimal

import driver
from payrun_support import Firms, report_result, sum_transfers


class ProxiedFirms(Firms, driver.ProxiedNetwork):
    pass


def run_scenario(options: argparse.Namespace) -> int:
    firms, paid_amount = ProxiedFirms(options.base_port, ["Mill", "Bakery"], [(0, 1)]), Decimal(0)
    for node in firms.nodes:
        node.init_options[3] = f"127.0.0.1:{firms.closed_socket.getsockname()[1]}"
    with firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000)
        firms.delay = 0.5 if options.control else 2.5
        for _ in range(2):
            transfers, result = firms.make_payment_run(bakery)
            print(result.stdout)
            paid_amount += sum_transfers(transfers)
            firms.wait_until_idle()
        return report_result("transferred by two runs", 1000, paid_amount)


driver.run_main(run_scenario, control=0)
