"""A firm that has attested yesterday with the source typed connects Xero, whose bank is booked only up to 10 days ago. One customer is offline, so the connector attests yesterday, and an invoice that Xero does not show as paid yet is set off.
In the control that customer is online."""

import argparse

import driver
from imports_support import offer_opposite_invoice
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero


def run_scenario(options: argparse.Namespace) -> int:
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{options.base_port + 50}"}
    with (
        Firms(options.base_port, ["Mill", "Bakery", "Cafe"], [(0, 1), (0, 2)], environment) as firms,
        run_xero(options.base_port + 50) as server,
    ):
        mill, _, cafe = firms.nodes
        server.books.add_document("ACCREC", "Market", "INV-100", 5, firms.get_day(-20), DueDate=firms.get_day(30))
        server.books.record_transfer("ACCREC", "INV-100", 5, firms.get_day(-10))
        # Bakery has paid it three days ago, so Mill has never typed it.
        server.books.add_document("ACCREC", "Bakery", "INV-101", 1000, firms.get_day(-6), DueDate=firms.get_day(30))
        firms.run_command(mill, "posted-through", firms.get_day(-1))
        firms.wait_until_idle()
        if not options.control:
            cafe.stop_process()
        connect_xero(firms, mill, server)
        status = run_connector(firms, mill)
        print(f"connector: error {status['error']}, warnings {status['warnings']}")
        return max(
            report_result("posted day", str(firms.get_day(-11)), status["posted_through"]),
            report_result("set off", 0, offer_opposite_invoice(firms, 1000)),
        )


driver.run_main(run_scenario, control=0)
