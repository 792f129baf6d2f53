# Expected failure: bug 12134
"""The customer imports its transfer of 1,000 for a bill, and later a statement that shows it as failed. After the supplier's true export, no run pays the bill, and no transfer is listed.
In the control the first statement shows it as failed already."""

import argparse

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        invoice = ("Bakery", "INV-101", firms.get_day(-10), firms.get_day(0), 1000)
        firms.import_open_items(mill, [invoice], "--collected-customers", "none", posted_through=firms.get_day(-8))
        for status in ["Failed" if options.control else "Booked", "Failed"]:
            path = firms.write_file(
                [
                    "booking date,counterparty,amount,reference,status",
                    f"{firms.get_day(-7)},Mill,-1000,INV-101,{status}",
                ]
            )
            exit_code = firms.run_command(bakery, "bank-statement", path, "--yes", is_checked=False).returncode
        firms.wait_until_idle()
        firms.import_open_items(mill, [invoice], posted_through=firms.get_day(-1))
        transfers, result = firms.make_payment_run(bakery)
        open_transfers = bakery.list_items("/v1/transfers?state=all")
        print(f"{result.stdout}exit code of the second import: {exit_code}, open transfers: {open_transfers}")
        return 0 if open_transfers else report_result("transferred", 1000, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
