"""Bakery imports its transfer for a bill, then a file that shows it as failed, and then a file that also has the booked second attempt of
that day. The import takes it for the dismissed first one, and a run pays the bill again. In the control the second attempt is of the next day."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day
        firms.run_command(mill, "invoice", "Bakery", "INV-101", 1000, "--due-date", day())
        firms.wait_until_idle()
        for rows in [[(-1, "Booked")], [(-1, "Failed")], [(-1, "Failed"), (options.control - 1, "Booked")]]:
            lines = [f"{day(offset)},Mill,-1000,INV-101,{status}" for offset, status in rows]
            path = firms.write_file(["booking date,counterparty,amount,reference,status", *lines])
            print(firms.run_command(bakery, "bank-statement", path, "--yes", is_checked=False).stdout)
            firms.wait_until_idle()
        transfers, _ = firms.make_payment_run(bakery)
        return report_result("transferred for the paid bill", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
