"""A run's transfer has the text "SBK... 41, 42", and pays bill 42 in part. The supplier's bank import reads only 42, gives it a part of bill 41's money, and the next run pays that part of 41 again."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day, (first_number, second_number) = firms.get_day(), ("141", "142") if options.control else ("41", "42")
        firms.run_command(mill, "source", "bank", "--from", day)
        firms.run_command(mill, "invoice", "Bakery", first_number, "500", "--due-date", day)
        firms.run_command(mill, "invoice", "Bakery", second_number, "1000", "--due-date", day)
        # The bakery's books owe only 700.00 of the second bill.
        firms.import_open_items(
            bakery,
            [("Mill", first_number, day, day, "500.00"), ("Mill", second_number, day, day, "700.00")],
            side="payables",
        )
        transfers, _ = firms.make_payment_run(bakery)
        assert sum_transfers(transfers) == 1200, transfers
        firms.advance_days(2)
        rows = [(firms.get_day(-1), "Bakery", row["amount"], row["remittance_text"]) for row in transfers]
        print(firms.import_bank_rows(mill, rows, "--posted-through", firms.get_day(-1), "--from", day).stdout)
        print("open bills:", firms.list_open_amounts(bakery, "payable"))
        rows, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for payables of 1200.00", 1200, sum_transfers(transfers + rows))


driver.run_main(run_scenario, control=0)
