"""A stranger has paid one invoice into Xero's petty cash 60 days ago. That account has no statements, and the main account is reconciled
up to today. The posted day stays 61 days old, so nothing is set off. In the control that receipt is on the main account."""

import time

import driver
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero


def run_scenario(options):
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{options.base_port + 50}"}
    with (
        Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)], environment) as firms,
        run_xero(options.base_port + 50) as server,
    ):
        (mill, bakery), books = firms.nodes, server.books
        books.add_document("ACCREC", "Bakery", "M-1", 1000, firms.get_day(-8), DueDate=firms.get_day(22))
        books.add_document("ACCPAY", "Bakery", "B-1", 300, firms.get_day(-8))
        books.add_document("ACCREC", "Market", "M-0", 50, firms.get_day(-60))
        books.record_transfer("ACCREC", "M-0", 5, firms.get_day(-60), "bank" if options.control else "second")[
            "IsReconciled"
        ] = False
        books.record_transfer("ACCREC", "M-0", 45, firms.get_day())
        connect_xero(firms, mill, server)
        firms.run_command(bakery, "invoice", "Mill", "B-1", 300, "--issue-date", firms.get_day(-8))
        status = run_connector(firms, mill)
        print(status, [item["kind"] for item in mill.list_items("/v1/attention")])
        time.sleep(2)
        firms.wait_until_idle()
        return report_result("set off", "300.00", firms.get_trustline(0, 1)["receivables"]["set_off"])


driver.run_main(run_scenario, control=0)
