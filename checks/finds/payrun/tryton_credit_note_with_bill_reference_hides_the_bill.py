"""A customer's Tryton has a supplier's credit note under the reference of its bill. The set-off of 300 is then never applied to that bill, which stays due in full.
The control gives the credit note another reference."""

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
        books.post_invoice("Mill", Decimal(-100), day, "CN-7" if options.control else "M-101")
        firms.run_command(bakery, "invoice", "Mill", number, 300)
        firms.run_command(mill, "invoice", "Bakery", "M-101", 1000)
        assert driver.wait_until(lambda: firms.get_trustline(0, 1)["receivables"]["set_off"] == "300.00", 10), (
            "300.00 were not set off"
        )
        connect_tryton(firms, bakery, url)
        firms.advance_days(1)
        for _ in range(2):
            status = run_connector(firms, bakery)
        print(f"connector: error {status['error']}, warnings {status['warnings']}; moves: {len(books.list_set_offs())}")
        bill = books.list_records("account.invoice", "amount_to_pay", ["type", "=", "in"])[0]
        return report_result("open of the bill in Tryton", 700, bill["amount_to_pay"])


driver.run_main(run_scenario, control=0)
