"""The connector is set up again for the same books, which needs --exports-are-booked. A set-off that is reversed two days after its booking then stops nothing, and its debt returns."""

import driver
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero


def run_scenario(options):
    xero_port = options.base_port + 900
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{xero_port}"}
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)], environment) as firms, run_xero(xero_port) as server:
        mill, bakery = firms.nodes
        books, day = server.books, firms.get_day()
        firms.run_command(bakery, "set-off", "Mill", "--payment-run", "on")
        books.add_document("ACCREC", "Bakery", "INV-1", 1000, day)
        books.add_document("ACCPAY", "Bakery", "B-1", 300, day)
        connect_xero(firms, mill, server)
        firms.advance_days(1)
        books.record_transfer("ACCREC", "INV-1", 400, firms.get_day())
        firms.run_command(bakery, "invoice", "Mill", "B-1", "300", "--issue-date", day)
        assert run_connector(firms, mill)["error"] is None
        assert driver.wait_until(lambda: not firms.list_open_amounts(bakery, "receivable"), 30), (
            "B-1 was not set off within 30 s"
        )
        firms.advance_days(1)
        assert run_connector(firms, mill)["error"] is None and len(books.list_set_offs()) == 2
        if not options.control:
            firms.run_command(mill, "connector", "remove")
            connect_xero(firms, mill, server, "--exports-are-booked")
        firms.advance_days(2)
        (payment,) = [item for item in books.records["Payments"] if item.get("Reference", "").endswith(" INV-1")]
        books.delete_payment(payment)
        status = run_connector(firms, mill)
        print(f"connector: error {status['error']!r}, warnings {status['warnings']}")
        return report_result("balance after 400.00 is paid and 300.00 is set off", 300, firms.get_balance(0, 1))


driver.run_main(run_scenario, control=0)
