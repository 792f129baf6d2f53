"""Mill (source books) bills 1,000 each month. Bakery pays the overdue bill by a transfer without a number, and Mill imports that credit.
The import attaches it to the bill that is not due, so Bakery's run pays the overdue bill again. In the control the later bill has 1,001."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        day = firms.get_day
        rows = [
            ("Bakery", "INV-100", day(-38), day(-8), 1000),
            ("Bakery", "INV-101", day(-8), day(22), 1000 + options.control),
        ]
        firms.import_open_items(mill, rows, "--collected-customers", "none", posted_through=day(-3))
        print(firms.import_bank_rows(mill, [(day(-1), "Bakery", 1000, "Rent")]).stdout)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result("transferred for the paid bill", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
