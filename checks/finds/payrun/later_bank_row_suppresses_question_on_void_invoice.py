"""With the source bank, a list shows INV-101 (500) as void. The statement that attests the next day also has a credit of today, which pays another invoice. No question is listed, the cap ends, and the void 500 are set off.
In the control that credit first appears in the following statement."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_sales_list
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, dates = firms.nodes[0], (firms.get_day(-5), firms.get_day(30))
        firms.run_command(mill, "source", "bank", "--from", dates[0])
        import_files(
            firms,
            mill,
            write_sales_list(
                firms, [("Bakery", "INV-101", *dates, 500, 500), ("Bakery", "INV-102", *dates, 1000, 1000)]
            ),
        )
        import_files(firms, mill, write_sales_list(firms, [("Bakery", "INV-101", *dates, 500, 0, "Void")], "Status"))
        firms.advance_days(2)
        rows = [(dates[0], "Bank", -5, "Fee"), (firms.get_day(), "Bakery", 1000, "Flour")]
        print(
            firms.import_bank_rows(
                mill, rows[:1] if options.control else rows, "--posted-through", firms.get_day(-1)
            ).stdout
        )
        firms.advance_days(1)
        print(firms.import_bank_rows(mill, rows, "--posted-through", firms.get_day(-1)).stdout)
        question_count, amount = len(mill.list_items("/v1/transfers")), offer_opposite_invoice(firms, 1000)
        print(f"set off: expected 0.00, got {amount} with {question_count} questions")
        return int(amount > 0)


driver.run_main(run_scenario, control=0)
