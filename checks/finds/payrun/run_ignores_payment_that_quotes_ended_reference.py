"""A customer pays a new bill by hand from a copy of last week's transfer, whose confirmed run reference stays in the text. Both firms import that row, and the next run pays the bill again."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "1000", "--due-date", firms.get_day())
        (transfer,), _ = firms.make_payment_run(bakery)
        firms.run_command(mill, "confirm-payment", "Bakery", transfer["reference"])
        firms.advance_days(7)
        firms.run_command(mill, "invoice", "Bakery", "INV-2", "800", "--due-date", firms.get_day())
        text = "INV-2" if options.control else f"{transfer['reference']} INV-2"
        print(firms.import_bank_rows(bakery, [(firms.get_day(), "Mill", "-800.00", text)]).stdout)
        print(firms.import_bank_rows(mill, [(firms.get_day(), "Bakery", "800.00", text)]).stdout)
        transfers, result = firms.make_payment_run(bakery)
        print(result.stdout)
        return report_result(
            "transferred for INV-2, which the supplier's pending credit names", 0, sum_transfers(transfers)
        )


driver.run_main(run_scenario, control=0)
