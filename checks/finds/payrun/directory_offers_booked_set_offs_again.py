"""The directory connector is removed while its file of set-offs is pending, the set-offs are exported and booked by hand, and it is set up again with --exports-are-booked. It then demands that the old file is booked too."""

import csv
import os
from decimal import Decimal

import driver
from payrun_support import Firms, report_result, run_connector


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        directory, first_day = os.path.join(firms.directory, "exchange"), firms.get_day()
        open_amounts = {"M-1": Decimal(1000), "B-1": Decimal(300)}
        os.mkdir(directory)

        def set_modification_time(*names, age=0):
            os.utime(os.path.join(directory, *names), (firms.get_time() - age,) * 2)

        def export_items():
            name = f"receivables-{firms.get_day()}.csv"
            with open(os.path.join(directory, name), "w") as file:
                file.write(
                    f"customer,invoice number,invoice date,amount due\nBakery,M-1,{first_day},{open_amounts['M-1']:.2f}\n"
                )
            set_modification_time(name, age=3600)

        def book_file(path):
            with open(path) as file:
                for row in list(csv.reader(file))[1:]:
                    open_amounts[row[1]] -= abs(Decimal(row[3]))

        def follow_connector():
            """Book and move the file that the connector's status names."""
            status = run_connector(firms, mill)
            print(f"{firms.get_day()} connector: error {status['error']!r}, waiting for {status['waiting_for']!r}")
            for name in os.listdir(os.path.join(directory, "set-offs")):
                if (status["waiting_for"] or "").startswith(f"Book set-offs/{name}"):
                    book_file(os.path.join(directory, "set-offs", name))
                    os.rename(os.path.join(directory, "set-offs", name), os.path.join(directory, "booked", name))
                    set_modification_time("booked")

        settings = [
            "connector",
            "directory",
            directory,
            *["--layout", "odoo", "--collected-customers", "none", "--posting-delay-days", "1"],
        ]
        firms.run_command(bakery, "set-off", "Mill", "--payment-run", "on")
        firms.run_command(mill, *settings)
        set_modification_time("booked")
        firms.advance_days(1)
        export_items()
        run_connector(firms, mill)
        firms.run_command(bakery, "invoice", "Mill", "B-1", "300")
        assert driver.wait_until(lambda: not firms.list_open_amounts(bakery, "receivable"), 30), (
            "B-1 was not set off within 30 s"
        )
        firms.advance_days(1)
        export_items()
        if not options.control:
            assert run_connector(firms, mill)["waiting_for"].startswith("Book set-offs/")
        firms.run_command(mill, "connector", "remove")
        path = os.path.join(firms.directory, "export.csv")
        firms.run_command(mill, "export", "odoo", "--from", first_day, "--to", firms.get_day(-1), "--output", path)
        book_file(path)
        firms.run_command(mill, *settings, "--exports-are-booked", is_checked=False)
        set_modification_time("booked")
        follow_connector()
        firms.advance_days(1)
        export_items()
        _status, body = mill.send_request("POST", "/v1/connector/run")
        if body.get("needs_confirmation"):
            print("concern:", body["error"])
        firms.wait_until_idle()
        print(f"open in the books: {open_amounts}; balance on the nodes: {firms.get_balance(0, 1)}, expected 700.00")
        return report_result("booked set-offs of M-1", 300, 1000 - open_amounts["M-1"])


driver.run_main(run_scenario, control=0)
