"""A connector is set up with --collected-customers all, and a customer connects afterwards. That customer's factored invoice is set off."""

import time

import driver
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero


def run_scenario(options):
    xero_port = options.base_port + 900
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{xero_port}"}
    with (
        Firms(options.base_port, ["Mill", "Bakery", "Cafe"], [(0, 1)], environment) as firms,
        run_xero(xero_port) as server,
    ):
        mill, _, cafe = firms.nodes
        day = firms.get_day()
        if options.control:
            firms.open_trustlines([(0, 2)])
        connect_xero(firms, mill, server, collected_customers="all")
        if not options.control:
            firms.open_trustlines([(0, 2)])
        firms.pairs.append((0, 2))
        server.books.add_document("ACCREC", "Cafe", "INV-1", 1000, day, DueDate=firms.get_day(30))
        server.books.add_document("ACCPAY", "Cafe", "C-1", 300, day)
        server.books.add_document("ACCREC", "Market", "INV-2", 5, day)
        firms.run_command(cafe, "invoice", "Mill", "C-1", "300")
        firms.advance_days(5)
        server.books.record_transfer("ACCREC", "INV-2", 5, firms.get_day())
        status = run_connector(firms, mill)
        print(f"connector: error {status['error']}, warnings {status['warnings']}")
        time.sleep(5)
        return report_result(
            "set off of the factored invoice", 0, 1000 - firms.list_open_amounts(mill, "receivable")["INV-1"]
        )


driver.run_main(run_scenario, control=0)
