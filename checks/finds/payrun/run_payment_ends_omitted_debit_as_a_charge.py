"""Bakery pays INV-1 with 500 and no number, and imports that debit. Mill (source typed) omits it, and confirms a run's 460 for INV-2. The ledger takes the
difference for a bank's charge, so a later run pays 460 of INV-1 again. In the control INV-2 has 440."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-1", 500)
        firms.run_command(mill, "invoice", "Bakery", "INV-2", 440 if options.control else 460)
        firms.wait_until_idle()
        firms.import_bank_rows(bakery, [(firms.get_day(), "Mill", "-500.00", "Flour")])
        (transfer,), _ = firms.make_payment_run(bakery)
        reference = next(value for value in transfer.values() if "INV-2" in value).split()[0]
        firms.advance_days(1)
        firms.run_command(mill, "confirm-payment", "Bakery", reference, "--value-date", firms.get_day())
        firms.advance_clock(29 * 86400)
        firms.advance_days(1)
        firms.run_command(mill, "invoice", "Bakery", "INV-3", 100)
        payment_options = [
            "--unannounced",
            "--amount",
            100,
            "--invoice",
            "INV-3",
            "--value-date",
            firms.get_day(),
            "--yes",
        ]
        firms.run_command(mill, "confirm-payment", "Bakery", "PAY-3", *payment_options)
        firms.wait_until_idle()
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for the paid bill", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
