"""A supplier declares that a customer's invoices are factored or collected by direct debit. That customer's payment run transfers them to the supplier anyway."""

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "source", "books")
        rows = [("Bakery", "INV-1", firms.get_day(), firms.get_day(2), "1000.00")]
        firms.import_open_items(mill, rows, "--collected-customers", "none" if options.control else "Bakery")
        if options.control:
            # The same fact, stated for the invoice.
            firms.run_command(mill, "exclude", "Bakery", "INV-1")
        transfers, result = firms.make_payment_run(bakery, firms.get_day(2))
        print(result.stdout)
        return report_result("transferred of an invoice that the supplier collects itself", 0, sum_transfers(transfers))


driver.run_main(run_scenario, control=0)
