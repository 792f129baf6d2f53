"""Numbers restart each year. Last year's invoice 1 has had a set-off, is still open, and has left its window. A set-off of this year's
invoice 1 is booked on last year's in Xero, and the connector then stops. In the control this year's has the number 2."""

import datetime

import driver
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero


def run_scenario(options):
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{options.base_port + 50}"}
    with (
        Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)], environment) as firms,
        run_xero(options.base_port + 50) as server,
    ):
        (bakery, mill), books = firms.nodes, server.books
        firms.advance_days(max(0, 7 - firms.get_day().timetuple().tm_yday))

        def set_off_bill(number, amount, total):
            books.add_document("ACCPAY", "Mill", number, amount, firms.get_day(-4))
            books.record_transfer("ACCREC", "X", 1, firms.get_day())
            firms.run_command(mill, "invoice", "Bakery", number, amount, "--issue-date", firms.get_day(-4))
            run_connector(firms, bakery)
            assert driver.wait_until(lambda: firms.get_trustline(0, 1)["receivables"]["set_off"] == total, 10), (
                f"{total} were not set off within 10 s"
            )
            for _ in range(3):
                firms.advance_days(1)
                status = run_connector(firms, bakery)
            return status

        books.add_document("ACCREC", "Market", "X", 50, firms.get_day(-9))
        old_day = datetime.date(firms.get_day().year - 1, 12, 1)
        old_invoice = books.add_document("ACCREC", "Mill", "1", 500, old_day, DueDate=firms.get_day(9))
        connect_xero(firms, bakery, server)
        set_off_bill("M-1", 100, "100.00")
        new_number = "2" if options.control else "1"
        new_invoice = books.add_document(
            "ACCREC", "Mill", new_number, 1000, firms.get_day(-6), DueDate=firms.get_day(30)
        )
        status = set_off_bill("M-2", 300, "400.00")
        print(
            "trustline:",
            firms.list_open_amounts(bakery, "receivable"),
            "overpayments:",
            len(books.records["Overpayments"]),
        )
        return max(
            report_result("open in Xero", [400, 700], [int(item["AmountDue"]) for item in (old_invoice, new_invoice)]),
            report_result("error", None, status["error"]),
        )


driver.run_main(run_scenario, control=0)
