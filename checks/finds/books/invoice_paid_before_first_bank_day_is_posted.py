"""With source bank --from DAY, a sales list has an invoice that is due after DAY, and whose Paid Date is before it. It is posted as debt
that no bank row lowers. The control's invoice is due before DAY."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -5)
        paid_row = (bakery, "INV-101", -20, -6 if options.control else 10, 400, 0, circle.format_date(-15))
        mill.import_invoices([paid_row, (bakery, "INV-102", -4, 30, 1000, 1000, "")], "Paid Date")
        mill.import_bank_rows([(-3, "Landlord", "Rent", -5)], -5, -1)
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
