"""A firm with books pays its customer's first invoice by hand, and imports its bank statement before that customer has posted the invoice. The debit is skipped, and a run pays the 1,000 again.
In the control the firm has not invoiced that supplier."""

import argparse

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        sales = [] if options.control else [("Mill", "B-7", firms.get_day(-30), firms.get_day(0), 50)]
        firms.import_open_items(
            bakery,
            [*sales, ("Market", "B-8", firms.get_day(-30), firms.get_day(0), 5)],
            "--collected-customers",
            "none",
            posted_through=firms.get_day(-3),
        )
        print(firms.import_bank_rows(bakery, [(firms.get_day(-1), "Mill", -1000, "Invoice INV-101")]).stdout)
        firms.run_command(
            mill,
            "invoice",
            "Bakery",
            "INV-101",
            1000,
            "--issue-date",
            firms.get_day(-5),
            "--due-date",
            firms.get_day(0),
        )
        firms.wait_until_idle()
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for the paid invoice", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
