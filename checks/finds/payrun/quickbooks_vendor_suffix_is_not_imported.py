"""The QuickBooks export names a two-way partner's vendor 'Mill (vendor)'. Complete payables under that name are skipped with exit code 0, which bounds its bills by zero, so no run pays them.
The control's payables have the name 'Mill'."""

import argparse
import csv
import io

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day()
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000, "--issue-date", day)
        firms.run_command(bakery, "invoice", "Mill", "B-7", 300)
        assert driver.wait_until(lambda: firms.get_trustline(0, 1)["receivables"]["set_off"] == "300.00", 10), (
            "300.00 were not set off"
        )
        firms.advance_days(1)
        rows = csv.DictReader(
            io.StringIO(firms.run_command(bakery, "export", "quickbooks", "--from", day, "--to", day).stdout)
        )
        (vendor,) = [row["Name"] for row in rows if "Payable" in row["Account Name"]]
        bill = ("Mill" if options.control else vendor, "INV-101", day, day, 700)
        print(firms.import_open_items(bakery, [bill], side="payables", set_offs_through=1).stdout)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred", 700, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
