"""A customer pays from an account whose holder is its sister firm, which is a customer too. The supplier's bank import ignores the run's reference, and books the money to the sister firm without a question."""

import driver
from payrun_support import IBANS, Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery", "Cafe"], [(0, 1), (0, 2)]) as firms:
        mill, bakery, _cafe = firms.nodes
        day, holder = firms.get_day(), "Anna Berg" if options.control else "Cafe"
        firms.run_command(mill, "source", "bank", "--from", day)
        firms.run_command(bakery, "bank-details", "--iban", IBANS[1], "--holder", holder)
        # Twelve numbers exceed 140 characters, so the transfer's text is only the reference.
        for index in range(12):
            firms.run_command(mill, "invoice", "Bakery", f"INV-2027-{index + 1:04}", "100", "--due-date", day)
        firms.run_command(mill, "invoice", "Cafe", "INV-2027-0099", "1500", "--due-date", day)
        transfers, _ = firms.make_payment_run(bakery)
        assert sum_transfers(transfers) == 1200, transfers
        firms.advance_days(2)
        rows = [(firms.get_day(-1), holder, row["amount"], row["remittance_text"]) for row in transfers]
        result = firms.import_bank_rows(mill, rows, "--posted-through", firms.get_day(-1), "--from", day)
        print(
            f"{result.stdout}{result.stderr}exit code {result.returncode}; debt of the bakery: {firms.get_balance(0, 1)}"
        )
        return report_result("debt of the cafe, which has paid nothing", 1500, firms.get_balance(0, 2))


driver.run_main(run_scenario, control=0)
