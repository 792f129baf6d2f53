"""Xero becomes unreachable directly after the connector has booked a notice, and the owner falls back to files. Neither the removal nor the export warns, and the export has the booked set-off again."""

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
        firms.advance_days(1)
        books.record_transfer("ACCREC", "INV-1", 400, firms.get_day())
        firms.run_command(bakery, "invoice", "Mill", "B-1", "300", "--issue-date", day)
        connect_xero(firms, mill, server)
        assert driver.wait_until(lambda: not firms.list_open_amounts(bakery, "receivable"), 30), (
            "B-1 was not set off within 30 s"
        )
        firms.advance_days(1)
        if options.control:
            # The outage starts after the run.
            run_connector(firms, mill)
        server.before_request = lambda *_: bool(books.list_set_offs())
        print("connector:", run_connector(firms, mill)["error"], "; booked in Xero:", books.list_set_offs())
        firms.advance_days(1)
        removal = firms.run_command(mill, "connector", "remove", is_checked=False)
        # The export continues after the last one that the node lists.
        export_count = len(firms.run_command(mill, "exports").stdout.splitlines()) - 1
        first_day = firms.get_day(-1) if export_count else day
        export = firms.run_command(
            mill, "export", "odoo", "--from", first_day, "--to", firms.get_day(-1), is_checked=False
        )
        output = removal.stdout + removal.stderr + export.stdout + export.stderr
        print(output)
        has_warning = removal.returncode != 0 or "warning" in output.lower()
        return report_result(
            "booked lines that the export repeats without a warning",
            0,
            0 if has_warning else export.stdout.count(",SO-"),
        )


driver.run_main(run_scenario, control=0)
