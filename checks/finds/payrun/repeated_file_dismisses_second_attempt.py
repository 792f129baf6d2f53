"""Bakery's transfer for a bill fails in the morning, and its second attempt of that day is booked. After the evening's file with both rows,
the morning's file is imported again. That ends the report of the booked debit, and a run pays the bill again. The control does not repeat it."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000, "--due-date", day())
        firms.wait_until_idle()
        morning, evening = ["Failed"], ["Failed", "Booked"]
        for statuses in [morning, evening] + ([] if options.control else [morning, evening]):
            lines = [f"{day()},Mill,-1000,INV-101,{status}" for status in statuses]
            path = firms.write_file(["booking date,counterparty,amount,reference,status", *lines])
            print(firms.run_command(bakery, "bank-statement", path, "--yes", is_checked=False).stdout)
            firms.wait_until_idle()
        transfers, _ = firms.make_payment_run(bakery)
        return report_result("transferred for the paid bill", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
