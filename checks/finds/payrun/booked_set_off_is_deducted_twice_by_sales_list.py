"""A supplier with the source bank books a set-off of 300, and imports its sales list before each bank statement. The open 700 are capped at 400, so no run pays the rest.
The control's books lack the set-off."""

import argparse
from decimal import Decimal

import driver
from imports_support import import_files, offer_opposite_invoice, write_sales_list
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        issue_date, due_date = firms.get_day(-5), firms.get_day(8)
        firms.run_command(mill, "source", "bank", "--from", firms.get_day(-5))

        def run_weekly_routine(open_amount: Decimal, credits: list[tuple[object, ...]]) -> None:
            import_files(
                firms, mill, write_sales_list(firms, [("Bakery", "INV-101", issue_date, due_date, 1000, open_amount)])
            )
            result = firms.import_bank_rows(
                mill,
                [(firms.get_day(-1), "Bank", -5, "Fee"), *credits],
                "--from",
                firms.get_day(-7),
                "--posted-through",
                firms.get_day(-1),
            )
            assert result.returncode == 0, result.stdout + result.stderr

        run_weekly_routine(Decimal(1000), [])
        assert offer_opposite_invoice(firms, 300) == 300, "300.00 were not set off"
        firms.advance_days(2)
        firms.run_command(
            mill, "export", "xero", "--from", firms.get_day(-2), "--to", firms.get_day(-1), "--output", "set-offs.csv"
        )
        booked_amount, paid_amount, credits = 0 if options.control else 300, Decimal(0), []
        for _ in range(3):
            run_weekly_routine(1000 - booked_amount - paid_amount, credits)
            transfers, result = firms.make_payment_run(bakery, due_date)
            print(result.stdout)
            paid_amount += sum_transfers(transfers)
            credits = [(firms.get_day(), "Bakery", row["amount"], row["remittance_text"]) for row in transfers]
            firms.advance_days(2)
        return report_result("transferred by three runs", 700, paid_amount)


driver.run_main(run_scenario, control=0)
