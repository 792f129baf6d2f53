"""The customer's books have the bill INV-0417 as 417, which the import matches. The connector books its set-off on account, so every payment run deducts that set-off a second time."""

import contextlib
from decimal import Decimal

import driver
from payrun_support import (
    Firms,
    connect_tryton,
    connect_xero,
    report_result,
    run_connector,
    run_tryton,
    run_xero,
    sum_transfers,
)


def run_scenario(options):
    xero_port = options.base_port + 900
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{xero_port}"}
    with Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)], environment) as firms, contextlib.ExitStack() as stack:
        bakery, mill = firms.nodes
        day, bill_number = firms.get_day(), "INV-0417" if options.control else "417"
        firms.run_command(mill, "set-off", "Bakery", "--payment-run", "on")
        firms.run_command(
            mill, "invoice", "Bakery", "INV-0417", "1000", "--issue-date", day, "--due-date", firms.get_day(14)
        )
        if options.program == "xero":
            server = stack.enter_context(run_xero(xero_port))
            server.books.add_document("ACCPAY", "Mill", bill_number, 1000, day)
            server.books.add_document("ACCREC", "Mill", "B-1", 300, day)
            server.books.add_document("ACCREC", "Market", "B-2", 5, day)
            firms.advance_days(1)
            server.books.record_transfer("ACCREC", "B-2", 5, firms.get_day())
            connect_xero(firms, bakery, server)
            list_open_bills = lambda: server.books.list_open_amounts("ACCPAY", "Mill")
        else:
            url, books = stack.enter_context(run_tryton(firms, bakery))
            books.post_invoice("Mill", Decimal(1000), day, bill_number)
            books.post_invoice("Mill", Decimal(300), day)
            firms.advance_days(1)
            books.post_transfer("Market", Decimal(5), firms.get_day())
            connect_tryton(firms, bakery, url)
            list_open_bills = lambda: books.list_open_amounts("Mill", "in")
        assert driver.wait_until(lambda: firms.list_open_amounts(bakery, "payable") == {"INV-0417": 700}, 30), (
            "300.00 was not set off within 30 s"
        )
        transfers = []
        for _ in range(2):
            firms.advance_days(7)
            status = run_connector(firms, bakery)
            print(
                f"connector: error {status['error']!r}, warnings {status['warnings']}; open bills in the books: {list_open_bills()}"
            )
            rows, result = firms.make_payment_run(bakery, firms.get_day(14))
            print(result.stdout)
            transfers += rows
        return report_result("transferred for 1000.00 less a set-off of 300.00", 700, sum_transfers(transfers))


driver.run_main(run_scenario, control=0, program="xero")
