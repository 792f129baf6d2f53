"""The first complete export has an invoice that is not due, with a deposit deducted. None of the customer's invoices is clearable, also
after later exports. The control's export has the same open amount as the total."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        rows = [
            (bakery, "INV-101", -10, 90, 600 if options.control else 1000, 600),
            (bakery, "INV-102", -10, 90, 500, 500),
        ]
        mill.import_complete_export(rows, -2)
        mill.import_complete_export(rows, -1)
        return compare_results(("set off", "1100.00", bakery.offer_opposite_invoice(mill, 1100)))


driver.run_main(run_scenario, control=0)
