"""A run pays M-1 with 500. Bakery imports that one debit from a CSV file with only its value date, and from the camt file, which has only its booking
date of the next day. It counts as a second debit, so the next run pays 300 of M-2. In the control both dates are equal."""

# Expected failure: bug 13912

import driver
from imports_support import write_camt
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)]) as firms:
        bakery, mill = firms.nodes
        day = firms.get_day
        firms.run_command(mill, "invoice", "Bakery", "M-1", 500, "--due-date", day())
        firms.run_command(mill, "invoice", "Bakery", "M-2", 800, "--due-date", day(3))
        (transfer,), _ = firms.make_payment_run(bakery)
        text = next(value for value in transfer.values() if "M-1" in value)
        firms.advance_days(2)
        csv_path = firms.write_file(["value date,counterparty,amount,reference", f'{day(-2)},Mill,-500,"{text}"'])
        for path in [csv_path, write_camt(firms, [(-1 - options.control, "Mill", -500, text)])]:
            firms.run_command(bakery, "bank-statement", path, "--yes", is_checked=False)
        firms.run_command(mill, "confirm-payment", "Bakery", text.split()[0])
        firms.advance_days(1)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for M-2", 800, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
