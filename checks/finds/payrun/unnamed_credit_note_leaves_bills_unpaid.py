# Expected failure: bug 12128
"""A credit note of 300 names no invoice, so the ledger lowers the older bill, while the customer's books lower the newer one. With its payables, runs pay 1,100 of 1,400, and never the rest.
In the control the credit note names its invoice."""

import argparse
from decimal import Decimal

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day, paid_amount = firms.get_day(-5), Decimal(0)
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 700, "--issue-date", day)
        firms.run_command(mill, "invoice", "Bakery", "INV-102", 1000, "--issue-date", day)
        firms.run_command(
            mill,
            "credit-note",
            "Bakery",
            "CN-7",
            300,
            "--issue-date",
            day,
            *(["--invoice", "INV-102"] if options.control else []),
        )
        payables = {"INV-101": Decimal(700), "INV-102": Decimal(700)}
        for _ in range(2):
            firms.import_open_items(
                bakery, [("Mill", number, day, day, amount) for number, amount in payables.items()], side="payables"
            )
            transfers, result = firms.make_payment_run(bakery)
            print(result.stdout)
            paid_amount += sum_transfers(transfers)
            for transfer in transfers:
                firms.run_command(mill, "confirm-payment", "Bakery", transfer["reference"])
                (payment,) = bakery.get_json(f"/v1/payment-runs/{transfer['reference'][:-5]}")["payments"]
                for invoice in payment["invoices"]:
                    payables[invoice["number"]] -= Decimal(invoice["amount"])
            firms.advance_days(6)
        print("balance:", firms.get_balance(0, 1), "the customer's payables:", payables)
        return report_result("transferred by two runs", 1400, paid_amount)


driver.run_main(run_scenario, control=0)
