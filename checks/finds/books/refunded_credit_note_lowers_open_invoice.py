"""With the source typed, a sales list has a credit note with nothing open, because it was refunded. It shows the only invoice as open in
full. The credit note is booked without a message. The control's list omits it."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        rows = [(bakery, "INV-101", -10, 30, 1000, 1000, "Invoice")]
        mill.import_invoices(rows, "Type", posted_day=-5)
        credit_notes = [] if options.control else [(bakery, "CN-1", -2, -2, 300, 0, "Credit Note")]
        mill.import_invoices(rows + credit_notes, "Type", posted_day=-1)
        return compare_results(("balance", "1000.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
