"""A supplier's credit note of 200.00 has lowered a bill of 1000.00, and the customer's payables list both separately. Both firms show 800.00, and the runs pay 600.00."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day, paid_amount = firms.get_day(), 0
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "1000", "--due-date", day)
        firms.run_command(mill, "credit-note", "Bakery", "CN-1", "200", "--invoice", "INV-1")
        for _ in range(3):
            firms.advance_days(7)
            # In the control, the bookkeeper has applied the credit note to the bill.
            amounts = {"INV-1": 800 - paid_amount} if options.control else {"INV-1": 1000 - paid_amount, "CN-1": -200}
            rows = [("Mill", number, day, day, f"{amount:.2f}") for number, amount in amounts.items()]
            firms.import_open_items(bakery, rows, side="payables")
            transfers, result = firms.make_payment_run(bakery)
            paid_amount += sum_transfers(transfers)
            for row in transfers:
                firms.run_command(mill, "confirm-payment", "Bakery", row["reference"])
        print(result.stdout)
        return report_result("transferred in three weekly runs", 800, paid_amount)


driver.run_main(run_scenario, control=0)
