"""A run pays M-1 with 500, and the bank executes its file again two days later. Each debit is in its own statement, and the supplier
confirms only the first. The next run must deduct the second from M-2. In the control both statements have the first debit."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)]) as firms:
        bakery, mill = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "M-1", 500, "--due-date", firms.get_day())
        firms.run_command(mill, "invoice", "Bakery", "M-2", 800, "--due-date", firms.get_day(3))
        (transfer,), _ = firms.make_payment_run(bakery)
        text = next(value for value in transfer.values() if "M-1" in value)
        firms.advance_days(2)
        firms.run_command(mill, "confirm-payment", "Bakery", text.split()[0])
        for day in [-2, -2 if options.control else 0]:
            print(firms.import_bank_rows(bakery, [(firms.get_day(day), "Mill", "-500.00", text)]).stdout)
        firms.advance_days(1)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for M-2", 800 if options.control else 300, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
