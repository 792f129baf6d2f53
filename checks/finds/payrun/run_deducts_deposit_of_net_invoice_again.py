"""A customer pays 400.00 of 1000.00 before the supplier's weekly export posts that invoice at its open 600.00. The customer's bank debit is deducted from that again, and no later list or run repairs it."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day, due_day, paid_amount = firms.get_day(), firms.get_day(14), 0
        firms.run_command(mill, "source", "books")

        def export_invoice(amount):
            rows = [f"Bakery,INV-1,{day},{due_day},1000.00,{amount:.2f}"] if amount else []
            path = firms.write_file(
                [
                    "customer,invoice number,invoice date,due date,total,amount due",
                    *rows,
                    f"Bakery,INV-2,{day},{firms.get_day(90)},50.00,50.00",
                ]
            )
            firms.run_command(
                mill,
                "import",
                path,
                "--complete",
                "--posted-through",
                firms.get_day(),
                "--set-offs-through",
                "none",
                "--collected-customers",
                "none",
                "--yes",
            )
            firms.wait_until_idle()

        if options.control:
            export_invoice(1000)
        firms.advance_days(7)
        export_invoice(600)
        firms.import_bank_rows(bakery, [(firms.get_day(-6), "Mill", "-400.00", "Deposit INV-1")])
        for _ in range(3):
            firms.advance_days(7)
            export_invoice(600 - paid_amount)
            firms.import_open_items(
                bakery, [("Mill", "INV-1", day, due_day, f"{600 - paid_amount:.2f}")], side="payables"
            )
            transfers, result = firms.make_payment_run(bakery)
            paid_amount += sum_transfers(transfers)
            if paid_amount == 600:
                break
        print(result.stdout)
        return report_result("transferred in three weekly runs of the 600.00 that both firms list", 600, paid_amount)


driver.run_main(run_scenario, control=0)
