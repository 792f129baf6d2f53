"""A supplier with the source books has one unapplied credit note of 100.00. Each weekly run deducts it again, and the short-paid rests stay announced."""

from decimal import Decimal

import driver
from payrun_support import Firms, report_result, sum_transfers

WEEK_COUNT = 5


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "source", "books")
        first_day, issue_dates, open_amounts, total = firms.get_day(), {}, {}, 0
        for week in range(WEEK_COUNT):
            issue_dates[f"INV-{week}"] = firms.get_day()
            # In the control, the bookkeeper has applied the credit note to the first invoice.
            open_amounts[f"INV-{week}"] = Decimal("400.00" if options.control and week == 0 else "500.00")
            rows = [
                ("Bakery", number, issue_dates[number], issue_dates[number], amount)
                for number, amount in open_amounts.items()
                if amount
            ]
            rows += [] if options.control else [("Bakery", "CN-1", first_day, first_day, "-100.00")]
            firms.import_open_items(mill, rows, "--collected-customers", "none")
            transfers, result = firms.make_payment_run(bakery)
            total += sum_transfers(transfers)
            run = bakery.get_json(f"/v1/payment-runs/{bakery.list_items('/v1/payment-runs')[0]['id']}")
            for invoice in [invoice for payment in run["payments"] if transfers for invoice in payment["invoices"]]:
                open_amounts[invoice["number"]] -= Decimal(invoice["amount"])
            firms.advance_days(7)
        print(result.stdout)
        return report_result(
            f"transferred for {WEEK_COUNT} invoices of 500.00 less a credit note of 100.00",
            500 * WEEK_COUNT - 100,
            total,
        )


driver.run_main(run_scenario, control=0)
