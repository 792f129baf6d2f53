"""A customer's Tryton has 200 open of a bill, of which 300 are set off. The whole set-off stays on account, so Tryton still shows 200 to pay.
In the control 300 are open."""

import argparse
from decimal import Decimal

import driver
from payrun_support import Firms, connect_tryton, report_result, run_connector, run_tryton


def run_scenario(options: argparse.Namespace) -> int:
    with (
        Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)]) as firms,
        run_tryton(firms, firms.nodes[0]) as (url, books),
    ):
        (bakery, mill), day = firms.nodes, firms.get_day()
        number = books.post_invoice("Mill", Decimal(300), day)
        books.post_invoice("Mill", Decimal(1000), day, "M-101")
        firms.run_command(bakery, "invoice", "Mill", number, 300)
        firms.run_command(mill, "invoice", "Bakery", "M-101", 1000)
        assert driver.wait_until(lambda: firms.get_trustline(0, 1)["receivables"]["set_off"] == "300.00", 10), (
            "300.00 were not set off"
        )
        books.post_transfer("Mill", Decimal(-700 if options.control else -800), day, "M-101")
        connect_tryton(firms, bakery, url)
        firms.advance_days(1)
        for _ in range(2):
            status = run_connector(firms, bakery)
        print(f"connector: error {status['error']}, warnings {status['warnings']}; moves: {len(books.list_set_offs())}")
        return report_result("open of the bill in Tryton", 0, sum(books.list_open_amounts("Mill", "in").values()))


driver.run_main(run_scenario, control=0)
