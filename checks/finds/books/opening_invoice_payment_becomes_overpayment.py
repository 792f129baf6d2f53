"""With source bank --from DAY, an opening invoice dated before that day is excluded as late. A payment without a number then leaves it open
and shows as an overpayment. The control imports the invoice before it chooses the source."""

import driver
from books_support import Circle, compare_results, describe_rows


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        rows = [(bakery, "INV-101", -30, 30, 1000, 1000)]
        if options.control:
            mill.import_invoices(rows)
        mill.set_source("bank", -20)
        print(describe_rows(mill.import_invoices(rows)))
        mill.import_bank_rows([(-5, "Bakery", "Flour", 1000)], -20, -1)
        return compare_results(
            ("overpayment", "0.00", mill.get_trustline(bakery)["receivables"]["overpayment"]),
            ("open invoices", {}, mill.list_open_invoices(bakery)),
        )


driver.run_main(run_scenario, control=0)
