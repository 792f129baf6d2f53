"""With the source typed, the first import has the open invoices. A sales list of the same day adds two that were paid weeks ago. They
are posted as debt. The control imports the sales list first."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        open_rows = [(bakery, "INV-101", -40, 30, 1000, 1000)]
        paid_rows = [(bakery, "INV-102", -30, -20, 400, 0), (bakery, "INV-103", -20, -10, 500, 0)]
        if not options.control:
            mill.import_invoices(open_rows, posted_day=-1)
        mill.import_invoices(open_rows + paid_rows, posted_day=-1)
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
