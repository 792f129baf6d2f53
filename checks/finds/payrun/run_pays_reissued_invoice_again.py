"""A supplier cancels an invoice whose transfer is on its way, and issues it again under a new number. The next payment run pays it a second time."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        if options.source == "bank":
            firms.run_command(mill, "source", "bank", "--from", firms.get_day())
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "1000", "--due-date", firms.get_day())
        first_rows, _ = firms.make_payment_run(bakery)
        assert sum_transfers(first_rows) == 1000, first_rows
        firms.advance_days(1)
        if not options.control:
            firms.run_command(mill, "credit-note", "Bakery", "CN-1", "1000", "--invoice", "INV-1")
            firms.run_command(mill, "invoice", "Bakery", "INV-2", "1000", "--due-date", firms.get_day())
        firms.wait_until_idle()
        trustline = firms.get_trustline(0, 1)
        print(f"before the second run: balance {trustline['balance']}, clearable {trustline['peer']['clearable']}")
        second_rows, _ = firms.make_payment_run(bakery)
        return report_result("sum of both files for a debt of 1000.00", 1000, sum_transfers(first_rows + second_rows))


driver.run_main(run_scenario, control=0, source="typed")
