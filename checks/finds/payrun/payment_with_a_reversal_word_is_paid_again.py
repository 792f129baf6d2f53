"""A customer with books pays a bill by hand with the text 'INV-101 abzgl. Storno 5', and imports its statement. The debit is skipped as a return, and a run pays the bill again.
The control's text has 'Gutschrift'."""

import argparse

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options: argparse.Namespace) -> int:
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(bakery, "source", "books")
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000, "--issue-date", firms.get_day(-5))
        firms.run_command(mill, "credit-note", "Bakery", "ST-5", 100, "--invoice", "INV-101")
        text = f"INV-101 abzgl. {'Gutschrift' if options.control else 'Storno'} 5"
        print(firms.import_bank_rows(bakery, [(firms.get_day(), "Mill", -900, text)]).stdout)
        transfers, _ = firms.make_payment_run(bakery)
        return report_result("transferred for the paid invoice", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
