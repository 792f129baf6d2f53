"""With the source typed, 300 of an invoice of 1,000 are set off, and no export exists. A list shows 400 as credited. The question has only 100, so 600 more are set off for a true rest of 300.
In the control the set-off follows the list."""

import argparse

import driver
from imports_support import import_files, offer_opposite_invoice, write_sales_list
from payrun_support import Firms


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, dates = firms.nodes[0], (firms.get_day(-5), firms.get_day(30))
        import_files(
            firms,
            mill,
            write_sales_list(firms, [("Bakery", "INV-101", *dates, 1000, 1000)]),
            "--posted-through",
            firms.get_day(-1),
        )
        if not options.control:
            assert offer_opposite_invoice(firms, 300) == 300, "300.00 were not set off"
        import_files(firms, mill, write_sales_list(firms, [("Bakery", "INV-101", *dates, 1000, 600)]))
        if options.control:
            assert offer_opposite_invoice(firms, 300) == 300, "300.00 were not set off"
        firms.advance_days(2)
        firms.run_command(mill, "posted-through", firms.get_day(-1))
        print(
            "questions:",
            [item["amount"] for item in mill.list_items("/v1/transfers")],
            "exports:",
            mill.list_items("/v1/set-off-exports"),
        )
        amount = offer_opposite_invoice(firms, 1000, "OPPOSITE-2")
        print(f"set off in all: expected at most 600.00, got {amount}")
        return int(amount > 600)


driver.run_main(run_scenario, control=0)
