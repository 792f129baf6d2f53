"""A run pays M-1 by an instant transfer on a Saturday, and the supplier confirms it that day. The payer's bank books it on Monday, with
the run's reference and amount. It counts as another payment, and no run pays M-2. In the control it is booked a day earlier."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)]) as firms:
        bakery, mill = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "M-1", 1000, "--due-date", firms.get_day())
        firms.run_command(mill, "invoice", "Bakery", "M-2", 800, "--due-date", firms.get_day(3))
        (transfer,), _ = firms.make_payment_run(bakery)
        text = next(value for value in transfer.values() if "M-1" in value)
        firms.run_command(mill, "confirm-payment", "Bakery", text.split()[0])
        firms.advance_days(2)
        print(firms.import_bank_rows(bakery, [(firms.get_day(-options.control), "Mill", "-1000.00", text)]).stdout)
        firms.advance_days(14)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for M-2", 800, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
