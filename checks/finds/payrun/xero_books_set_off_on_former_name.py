"""A supplier takes a new name, and its customer's Xero gets a new contact beside the old one. The import matches the bill by the new name, and the set-off is booked on the old contact.
In the control the supplier keeps its name."""

import argparse
import pathlib

import driver
from payrun_support import Firms, connect_xero, report_result, run_connector, run_xero


def run_scenario(options: argparse.Namespace) -> int:
    environment = {"SINBROOK_XERO_ORIGIN": f"http://127.0.0.1:{options.base_port + 50}"}
    with (
        Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)], environment) as firms,
        run_xero(options.base_port + 50) as server,
    ):
        bakery, mill = firms.nodes
        name, books = "Mill" if options.control else "Stone Flour", server.books
        books.add_record("Contacts", Name="Mill")
        mill.stop_process()
        path = pathlib.Path(mill.directory, "config.toml")
        path.write_text(path.read_text().replace('name = "Mill"', f'name = "{name}"'))
        mill.start_process()
        assert driver.wait_until(lambda: firms.get_trustline(0, 1)["peer_name"] == name, 30), (
            "the new name did not arrive within 30 s"
        )
        firms.run_command(bakery, "invoice", name, "B-7", 300, "--issue-date", firms.get_day(-6))
        firms.run_command(mill, "invoice", "Bakery", "M-101", 1000, "--issue-date", firms.get_day(-6))
        assert driver.wait_until(lambda: firms.get_trustline(0, 1)["receivables"]["set_off"] == "300.00", 10), (
            "300.00 were not set off"
        )
        books.add_document("ACCPAY", name, "M-101", 1000, firms.get_day(-6))
        books.add_document("ACCREC", name, "B-7", 300, firms.get_day(-6))
        connect_xero(firms, bakery, server)
        firms.advance_days(1)
        print("connector:", run_connector(firms, bakery))
        return report_result(
            "contacts with an overpayment", [], [item["Contact"]["Name"] for item in books.records["Overpayments"]]
        )


driver.run_main(run_scenario, control=0)
