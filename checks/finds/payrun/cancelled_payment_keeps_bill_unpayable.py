"""400.00 of a bill is paid by hand and reported by the bank debit, and the bank rejects the run's transfer of the other 600.00. After a cancellation a week later, runs pay only 200.00."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day()
        firms.run_command(mill, "source", "bank", "--from", day)
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "1000", "--due-date", day)
        firms.import_bank_rows(bakery, [(day, "Mill", "-400.00", "INV-1")])
        assert sum_transfers(firms.make_payment_run(bakery)[0]) == 600
        cancel_run = lambda: firms.run_command(
            bakery, "cancel-payment", bakery.list_items("/v1/payment-runs")[0]["id"], "--yes"
        )
        firms.advance_days(7)
        if options.control:
            cancel_run()
        firms.import_bank_rows(mill, [(day, "Bakery", "400.00", "INV-1")], "--posted-through", firms.get_day(-1))
        if not options.control:
            cancel_run()
        firms.advance_days(7)
        firms.import_bank_rows(mill, [(day, "Bakery", "400.00", "INV-1")], "--posted-through", firms.get_day(-1))
        firms.import_open_items(bakery, [("Mill", "INV-1", day, day, "600.00")], side="payables")
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred of the 600.00 that both firms show as open", 600, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
