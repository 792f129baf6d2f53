"""A run announces 500 for M-1. Bakery deducts a cash discount, transfers 490 with the run's text, and imports that debit. Mill confirms the 490.
The debit still counts as further money, so the next run pays 1,510 of M-2 (2,000). The control does not import the debit."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)]) as firms:
        bakery, mill = firms.nodes
        day = firms.get_day
        firms.run_command(mill, "invoice", "Bakery", "M-1", 500, "--due-date", day())
        firms.run_command(mill, "invoice", "Bakery", "M-2", 2000, "--due-date", day(3))
        (transfer,), _ = firms.make_payment_run(bakery)
        text = next(value for value in transfer.values() if "M-1" in value)
        firms.advance_days(2)
        if not options.control:
            firms.import_bank_rows(bakery, [(day(-2), "Mill", -490, text)])
        firms.run_command(
            mill, "confirm-payment", "Bakery", text.split()[0], "--amount", 490, "--value-date", day(-2), "--yes"
        )
        firms.run_command(mill, "credit-note", "Bakery", "CN-1", 10, "--invoice", "M-1", "--yes")
        firms.advance_days(1)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for M-2", 2000, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
