"""A customer pays a bill by hand, and its bank template quotes the number of last month's paid invoice. Both firms report that money, and the run pays the bill again."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "1000", "--due-date", firms.get_day())
        firms.run_command(
            mill, "confirm-payment", "Bakery", "PAY-1", "--unannounced", "--invoice", "INV-1", "--amount", "1000"
        )
        firms.advance_days(10)
        firms.run_command(mill, "invoice", "Bakery", "INV-2", "1000", "--due-date", firms.get_day())
        text = "Flour" if options.control else "Flour INV-1"
        firms.import_bank_rows(bakery, [(firms.get_day(), "Mill", "-1000.00", text)])
        firms.import_bank_rows(mill, [(firms.get_day(), "Bakery", "1000.00", text)])
        trustline = firms.get_trustline(0, 1)
        print(f"before the run: balance {trustline['balance']}, clearable {trustline['peer']['clearable']}")
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result(
            "transferred although both firms report 1000.00 for an open debt of 1000.00", 0, sum_transfers(transfers)
        )


driver.run_main(run_scenario, control=0)
