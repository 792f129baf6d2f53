"""Xero has a partner as two contacts: one by its name for bills, and one by its account code for sales. The bill's set-off is booked on the sales contact, the bill stays due, and a run deducts it again.
The control has one contact."""

import argparse
import time

import driver
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{options.base_port + 50}"}
    with (
        Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)], environment) as firms,
        run_xero(options.base_port + 50) as server,
    ):
        bakery, mill = firms.nodes
        issue_date, due_date, books = firms.get_day(-6), firms.get_day(20), server.books
        sales_contact = "Mill" if options.control else "Mill Canteen"
        firms.run_command(bakery, "account", "Mill", sales_contact)
        firms.run_command(mill, "invoice", "Bakery", "M-101", 1000, "--issue-date", issue_date, "--due-date", due_date)
        books.add_document("ACCPAY", "Mill", "M-101", 1000, issue_date, DueDate=due_date)
        books.add_document("ACCREC", sales_contact, "B-7", 300, issue_date, DueDate=due_date)
        books.add_document("ACCREC", "Market", "B-8", 5, issue_date, DueDate=due_date)
        books.record_transfer("ACCREC", "B-8", 5, firms.get_day())
        connect_xero(firms, bakery, server)
        time.sleep(1.5)
        assert firms.get_balance(1, 0) == 700 and firms.get_trustline(0, 1)["receivables"]["set_off"] == "300.00", (
            "300.00 were not set off"
        )
        firms.advance_days(1)
        for _ in range(2):
            status = run_connector(firms, bakery)
        print(f"connector: error {status['error']}, warnings {status['warnings']}; booked: {books.list_set_offs()}")
        transfers, _ = firms.make_payment_run(bakery, due_date)
        return max(
            report_result("open in Xero", 700, books.list_open_amounts("ACCPAY", "Mill")["M-101"]),
            report_result("transferred", 700, sum_transfers(transfers)),
        )


driver.run_main(run_scenario, control=0)
