"""A supplier books a run's whole transfer without its reference, and ends the announcement with --duplicate. Runs then call the payment short, and never pay the rest of the bill after its dispute ends."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day()
        firms.run_command(mill, "source", "bank", "--from", day)
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "1000", "--due-date", day)
        firms.run_command(bakery, "dispute", "Mill", "D-1", "--invoice", "INV-1", "--amount", "300")
        transfers, _ = firms.make_payment_run(bakery)
        firms.advance_days(2)
        text = transfers[0]["remittance_text"] if options.control else "Transfer"
        firms.import_bank_rows(mill, [(day, "Bakery", "700.00", text)], "--posted-through", firms.get_day(-1))
        if not options.control:
            firms.run_command(mill, "confirm-payment", "Bakery", transfers[0]["reference"], "--duplicate")
        firms.run_command(bakery, "release", "Mill", "D-1")
        firms.advance_days(7)
        print("open bills:", firms.list_open_amounts(bakery, "payable"))
        rows, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for a bill of 1000.00", 1000, sum_transfers(transfers + rows))


driver.run_main(run_scenario, control=0)
