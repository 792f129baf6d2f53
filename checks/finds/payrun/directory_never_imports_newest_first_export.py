"""A program exports its open items newest first, and the customer pays the oldest invoice each day. The directory connector takes
each export for cut off, imports none, and a paid invoice is set off. In the control the rows are oldest first."""

import os
import time
from decimal import Decimal

import driver
from payrun_support import Firms, report_result, run_connector

DAY_COUNT = 5


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        directory = os.path.join(firms.directory, "exchange")
        os.mkdir(directory)
        settings = ["--layout", "odoo", "--collected-customers", "none", "--posting-delay-days", "1"]
        firms.run_command(mill, "connector", "directory", directory, *settings)
        os.utime(os.path.join(directory, "booked"), (firms.get_time(),) * 2)
        rows = [
            f"Bakery,M-{index},{firms.get_day(index - 10)},{firms.get_day(index + 20)},100.00\n" for index in range(6)
        ]
        for index in range(DAY_COUNT):
            firms.advance_days(1)
            if index:
                rows = [*rows[1:], f"Bakery,M-{index + 10},{firms.get_day()},{firms.get_day(30)},100.00\n"]
            path = os.path.join(directory, f"receivables-{firms.get_day()}.csv")
            with open(path, "w") as file:
                file.write("counterparty,invoice number,invoice date,due date,amount due\n")
                file.writelines(rows if options.control else reversed(rows))
            os.utime(path, (firms.get_time() - 600,) * 2)
            status = run_connector(firms, mill)
            print(firms.get_day(), {name: status[name] for name in ["posted_through", "error", "waiting_for"]})
        print("attention:", [item["kind"] for item in mill.list_items("/v1/attention")])
        firms.run_command(bakery, "invoice", "Mill", "B-1", 600)
        time.sleep(2)
        firms.wait_until_idle()
        set_off_amount = Decimal(firms.get_trustline(0, 1)["receivables"]["set_off"])
        return max(
            report_result("posted day", str(firms.get_day(-1)), status["posted_through"]),
            report_result(
                "set off beyond the 200.00 that are still open of the first export", 0, max(0, set_off_amount - 200)
            ),
        )


driver.run_main(run_scenario, control=0)
