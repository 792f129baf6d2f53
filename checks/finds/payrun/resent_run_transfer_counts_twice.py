"""A run pays M-1 with 500. The next statement shows that debit as failed, and its second attempt as booked. The supplier gets and confirms
500 once. The second attempt counts as further money, so the next run pays only 300 of M-2. In the control the first file is not imported."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill"], [(0, 1)]) as firms:
        bakery, mill = firms.nodes
        day = firms.get_day
        firms.run_command(mill, "invoice", "Bakery", "M-1", 500, "--due-date", day())
        firms.run_command(mill, "invoice", "Bakery", "M-2", 800, "--due-date", day(3))
        (transfer,), _ = firms.make_payment_run(bakery)
        text = next(value for value in transfer.values() if "M-1" in value)
        firms.advance_days(2)
        for rows in [[(-2, "Booked")], [(-2, "Failed"), (-1, "Booked")]][options.control :]:
            lines = [f'{day(offset)},Mill,-500,"{text}",{status}' for offset, status in rows]
            path = firms.write_file(["booking date,counterparty,amount,reference,status", *lines])
            print(firms.run_command(bakery, "bank-statement", path, "--yes", is_checked=False).stdout)
            firms.wait_until_idle()
        firms.run_command(mill, "confirm-payment", "Bakery", text.split()[0])
        firms.advance_days(1)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for M-2", 800, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
