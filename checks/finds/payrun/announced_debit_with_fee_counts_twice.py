"""A run pays M-1 with 1000, and the supplier confirms that. The bank's CSV then shows the debit with the run's reference and a fee of
0.50 in its amount. All of it counts again, and no run pays M-2. In the control the debit has no fee."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)]) as firms:
        bakery, mill = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "M-1", 1000, "--due-date", firms.get_day())
        firms.run_command(mill, "invoice", "Bakery", "M-2", 800, "--due-date", firms.get_day(3))
        (transfer,), _ = firms.make_payment_run(bakery)
        text, debit_day = next(value for value in transfer.values() if "M-1" in value), firms.get_day()
        firms.advance_days(1)
        firms.run_command(mill, "confirm-payment", "Bakery", text.split()[0])
        firms.wait_until_idle()
        result = firms.import_bank_rows(
            bakery, [(debit_day, "Mill", "-1000.00" if options.control else options.amount, text)]
        )
        print(result.stdout)
        firms.advance_days(options.day_count)
        transfers, result = firms.make_payment_run(bakery, firms.get_day(3))
        print(result.stdout)
        return report_result("at least 799.50 are transferred for M-2", True, sum_transfers(transfers) >= 799.5)


driver.run_main(run_scenario, control=0, day_count=14, amount="-1000.50")
