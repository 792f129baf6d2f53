"""A run's transfer is returned, and the supplier records and releases it as documented. The customer's payables show the bill as open again, and therefore no run ever pays it."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day()
        firms.run_command(mill, "source", "bank", "--from", day)
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "500", "--due-date", day)
        text = firms.make_payment_run(bakery)[0][0]["remittance_text"]
        firms.advance_days(3)
        rows = [
            (firms.get_day(-2), "Bakery", "500.00", text),
            (firms.get_day(-1), "Bakery", "-500.00", f"Returned payment {text}"),
        ]
        firms.import_bank_rows(mill, rows, "--posted-through", firms.get_day(-1), "--from", day)
        (transfer,) = mill.list_items("/v1/transfers")
        firms.run_command(mill, "resolve-transfer", transfer["id"], "returned")
        (number,) = firms.list_open_amounts(mill, "receivable")
        firms.run_command(mill, "exclude", "Bakery", number, "--release")
        transfers = []
        for _ in range(3):
            firms.advance_days(7)
            if not options.control and not transfers:
                firms.import_open_items(bakery, [("Mill", "INV-1", day, day, "500.00")], side="payables")
            rows, result = firms.make_payment_run(bakery)
            transfers += rows
        print(result.stdout)
        return report_result(
            "transferred in three weeks for 500.00 that both firms show as owed", 500, sum_transfers(transfers)
        )


driver.run_main(run_scenario, control=0)
