"""A run pays M-1 with 500. The bank returns the transfer, and Bakery sends it again with the same text. Each row is in the statement of its day.
The supplier gets and confirms 500 once, but the next run pays only 300 of M-2. The control has no return and no second transfer."""

# Expected failure: bug 13903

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
        firms.advance_days(3)
        rows = [(day(-3), "Mill", -500, text), (day(-2), "Mill", 500, "Return " + text), (day(-1), "Mill", -500, text)]
        for row in rows[:1] if options.control else rows:
            firms.import_bank_rows(bakery, [row])
        for item in bakery.list_items("/v1/transfers"):
            bakery.send_request("POST", f"/v1/transfers/{item['id']}/resolution", {"resolution": "dismiss"})
        firms.run_command(mill, "confirm-payment", "Bakery", text.split()[0])
        firms.advance_days(1)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for M-2", 800, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
