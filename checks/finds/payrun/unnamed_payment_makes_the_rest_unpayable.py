"""With the source bank, a customer pays the newer of two invoices without its number. The ledger closes the older one, each sales list caps the newer one at zero, and no run pays the true debt of 700.
In the control the transfer has the number."""

import argparse
from decimal import Decimal

import driver
from imports_support import import_files, write_sales_list
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        dates, paid_amount = [firms.get_day(-6), firms.get_day(0)], Decimal(0)
        firms.run_command(mill, "source", "bank", "--from", dates[0])
        rows = [("Bakery", "INV-101", *dates, 700, 700), ("Bakery", "INV-102", *dates, 1000, 0)]
        bank_rows = [
            (dates[0], "Bank", -5, "Fee"),
            (firms.get_day(-2), "Bakery", 1000, "INV-102" if options.control else "Flour"),
        ]
        for _ in range(3):
            import_files(firms, mill, write_sales_list(firms, rows))
            assert firms.import_bank_rows(mill, bank_rows, "--posted-through", firms.get_day(-1)).returncode == 0
            transfers, result = firms.make_payment_run(bakery)
            print(result.stdout)
            paid_amount += sum_transfers(transfers)
            firms.advance_days(2)
        print(
            "balance:",
            firms.get_balance(0, 1),
            "attention:",
            mill.list_items("/v1/attention"),
            "transfers:",
            mill.list_items("/v1/transfers?state=all"),
        )
        return report_result("transferred by three runs", 700, paid_amount)


driver.run_main(run_scenario, control=0)
