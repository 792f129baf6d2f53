"""The customer imports a part payment of 400 from a CSV file, and again from the camt statement of that day. Both count, so runs pay 200 of the open 600.
The control repeats the CSV file."""

import argparse

import driver
from imports_support import write_camt
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        dates = firms.get_day(-10), firms.get_day(0)
        firms.import_open_items(
            mill,
            [("Bakery", "INV-101", *dates, 1000)],
            "--collected-customers",
            "none",
            posted_through=firms.get_day(-8),
        )
        row = (firms.get_day(-7), "Mill", -400, "INV-101")
        firms.import_bank_rows(bakery, [row])
        if options.control:
            firms.import_bank_rows(bakery, [row])
        else:
            print(
                firms.run_command(
                    bakery, "bank-statement", write_camt(firms, [(-7, *row[1:])]), "--yes", is_checked=False
                ).stdout
            )
        firms.wait_until_idle()
        firms.import_open_items(mill, [("Bakery", "INV-101", *dates, 600)], posted_through=firms.get_day(-1))
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout, "open transfers:", bakery.list_items("/v1/transfers?state=all"))
        return report_result("transferred", 600, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
