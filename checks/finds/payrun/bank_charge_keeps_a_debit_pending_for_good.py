# Expected failure: bug 12705
"""Bakery transfers 500.00 without an invoice number, and imports that debit. Mill (source typed) books the 495.00 that arrive, with
their value date, and credits the bank's charge of 5.00. After a further payment 60 days later the debit is still pending, and the
run leaves out 500.00 of a new bill. In the control all 500.00 arrive."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "500"), firms.wait_until_idle()
        firms.import_bank_rows(bakery, [(firms.get_day(), "Mill", "-500.00", "flour")])
        firms.advance_days(1)
        confirm_payment = lambda number, amount: firms.run_command(
            mill,
            "confirm-payment",
            "Bakery",
            number,
            "--unannounced",
            "--amount",
            amount,
            "--value-date",
            firms.get_day(),
            "--yes",
        )
        confirm_payment("PAY-1", 500 if options.control else 495)
        if not options.control:
            firms.run_command(mill, "credit-note", "Bakery", "CN-1", "5", "--invoice", "INV-1", "--yes")
        firms.advance_clock(59 * 86400), firms.advance_days(1)
        firms.run_command(mill, "invoice", "Bakery", "INV-2", "100"), confirm_payment("PAY-2", 100)
        firms.run_command(mill, "invoice", "Bakery", "INV-3", "800"), firms.wait_until_idle()
        clearable = firms.get_trustline(0, 1)["receivables"]["clearable"]
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result(
            "clearable, and transferred", ("800.00", "800.00"), (clearable, str(sum_transfers(transfers)))
        )


driver.run_main(run_scenario, control=0)
