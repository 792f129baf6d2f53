"""The customer's own complete list of payables marks one bill as a direct debit and one as disputed. The import accepts both columns, and the payment run transfers both bills."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day()
        rows = [
            f"INV-1,{day},{day},500.00,Open,Transfer",
            f"INV-2,{day},{day},700.00,Open,Direct debit",
            f"INV-3,{day},{day},900.00,Disputed,Transfer",
        ]
        header = "counterparty,invoice number,invoice date,due date,amount due,status,payment method"
        attestation = ["--complete", "--posted-through", day, "--set-offs-through", "none", "--yes"]
        # In the control, the supplier's list has the two marks.
        supplier_rows = rows if options.control else [row.rsplit(",", 2)[0] + ",Open,Transfer" for row in rows]
        firms.run_command(mill, "source", "books")
        path = firms.write_file([header, *(f"Bakery,{row}" for row in supplier_rows)])
        firms.run_command(mill, "import", path, "--side", "receivables", "--collected-customers", "none", *attestation)
        firms.wait_until_idle()
        path = firms.write_file([header, *(f"Mill,{row}" for row in rows)])
        result = firms.run_command(bakery, "import", path, "--side", "payables", *attestation, is_checked=False)
        print(result.stdout + result.stderr)
        transfers, run_result = firms.make_payment_run(bakery)
        print(run_result.stdout)
        # A fix may also refuse the list.
        return report_result("transferred", 500, sum_transfers(transfers)) and result.returncode == 0


driver.run_main(run_scenario, control=0)
