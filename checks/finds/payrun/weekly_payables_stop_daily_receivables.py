"""A program exports receivables daily and payables weekly. The directory connector ignores the receivables of the other days without an
error, so an invoice that they have shown as paid for three days is set off. In the control there are payables each day."""

import os
import time

import driver
from payrun_support import Firms, report_result, run_connector


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        directory, issue_day, due_day = os.path.join(firms.directory, "exchange"), firms.get_day(-10), firms.get_day(20)
        os.mkdir(directory)
        settings = ["--layout", "odoo", "--collected-customers", "none", "--posting-delay-days", "1"]
        firms.run_command(mill, "connector", "directory", directory, *settings)
        os.utime(os.path.join(directory, "booked"), (firms.get_time(),) * 2)

        def export_items(side, items):
            path = os.path.join(directory, f"{side}-{firms.get_day()}.csv")
            with open(path, "w") as file:
                file.write("counterparty,invoice number,invoice date,due date,amount due\n")
                file.writelines(f"{party},{number},{issue_day},{due_day},{amount}\n" for party, number, amount in items)
            os.utime(path, (firms.get_time() - 600,) * 2)

        for index in range(4):
            firms.advance_days(1)
            export_items("receivables", [("Bakery", "M-1", 500)] * (index == 0) + [("Market", "M-2", 10)])
            if index == 0 or options.control:
                export_items("payables", [("Farm", "F-1", 70)])
            status = run_connector(firms, mill)
            print(
                firms.get_day(), {name: status[name] for name in ["posted_through", "error", "waiting_for", "warnings"]}
            )
        firms.run_command(bakery, "invoice", "Mill", "B-1", 500)
        time.sleep(2)
        firms.wait_until_idle()
        return report_result("set off", "0.00", firms.get_trustline(0, 1)["receivables"]["set_off"])


driver.run_main(run_scenario, control=0)
