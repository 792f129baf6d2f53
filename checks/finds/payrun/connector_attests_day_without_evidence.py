"""Nobody books the supplier's bank for five weeks. The connector attests the day 30 days ago anyway, which ends the report of a received payment, and the customer's run pays that bill again."""

import contextlib
import datetime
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
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)], environment) as firms, contextlib.ExitStack() as stack:
        mill, bakery = firms.nodes
        day = firms.get_day()
        if options.program == "xero":
            server, number = stack.enter_context(run_xero(xero_port)), "INV-1"
            server.books.add_document("ACCREC", "Bakery", number, 1000, day, DueDate=firms.get_day(14))
            server.books.add_document("ACCREC", "Market", "INV-2", 5, day)
            firms.advance_days(1)
            server.books.record_transfer("ACCREC", "INV-2", 5, firms.get_day())
            connect_xero(firms, mill, server)
        else:
            url, books = stack.enter_context(run_tryton(firms, mill))
            number = books.post_invoice("Bakery", Decimal(1000), day)
            firms.advance_days(1)
            books.post_transfer("Market", Decimal(5), firms.get_day())
            connect_tryton(firms, mill, url)
        last_receipt_day = firms.get_day()
        firms.advance_days(1)
        firms.run_command(
            mill, "confirm-payment", "Bakery", "PAY-1", "--unannounced", "--invoice", number, "--amount", "1000"
        )
        firms.advance_days(25 if options.control else 33)
        status = run_connector(firms, mill)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        expected_day = last_receipt_day - datetime.timedelta(days=1)
        return max(
            report_result("posted day", str(expected_day), status["posted_through"]),
            report_result("transferred for a bill that the supplier has reported as paid", 0, sum_transfers(transfers)),
        )


driver.run_main(run_scenario, control=0, program="xero")
