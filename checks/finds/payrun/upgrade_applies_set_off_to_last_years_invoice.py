"""Numbers restart each year, and both years' invoices 1 are open in Xero. Release 0.5.0 has booked a set-off of this year's on account. After the
upgrade the connector applies it to last year's, and then stops. In the control this year's invoice has the number 2."""

# Not in CI: needs release 0.5.0 as $SINBROOK_0_5_0

import datetime
import os

import driver
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero


def run_scenario(options):
    port = options.base_port + 10
    firms = Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)], {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{port}"})
    for node in firms.nodes:
        node.binary = os.environ["SINBROOK_0_5_0"]
    with firms, run_xero(port) as server:
        (bakery, mill), books = firms.nodes, server.books

        def run_days(day_count):
            for _ in range(day_count):
                firms.advance_days(1)
                books.record_transfer("ACCREC", "X", 1, firms.get_day())
                status = run_connector(firms, bakery)
            print(
                [int(item["AmountDue"]) for item in invoices],
                "overpayments:",
                len(books.records["Overpayments"]),
                status["error"],
            )
            return status

        books.add_document("ACCREC", "Market", "X", 50, firms.get_day(-9))
        old_day = datetime.date(firms.get_day().year - 1, 3, 1)
        invoices = [books.add_document("ACCREC", "Mill", "1", 500, old_day, DueDate=old_day)]
        books.record_transfer("ACCREC", "X", 1, firms.get_day())
        connect_xero(firms, bakery, server)
        run_connector(firms, bakery)
        number = "2" if options.control else "1"
        invoices.append(
            books.add_document("ACCREC", "Mill", number, 1000, firms.get_day(-6), DueDate=firms.get_day(40))
        )
        books.add_document("ACCPAY", "Mill", "M-1", 100, firms.get_day(-4))
        firms.run_command(mill, "invoice", "Bakery", "M-1", 100, "--issue-date", firms.get_day(-4))
        run_days(5)
        for node in firms.nodes:
            node.stop_process()
            node.binary = driver.BINARY
            node.start_process()
        firms.wait_until_idle()
        status = run_days(3)
        return max(
            report_result("open in Xero", [500, 900], [int(item["AmountDue"]) for item in invoices]),
            report_result("error", None, status["error"]),
        )


driver.run_main(run_scenario, control=0)
