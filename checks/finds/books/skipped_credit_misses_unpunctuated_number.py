"""A third party prepays an invoice, and the bank drops the hyphens of its number. The skipped credit is not listed when the invoice follows, although
an import recognizes that spelling, so the paid invoice is set off. The control's text keeps the hyphens."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.set_source("bank", -20)
        mill.import_bank_rows([(-5, "Jo Smith", "INV-2027-0417" if options.control else "INV20270417", 1000)], -20, -1)
        mill.import_invoices([(bakery, "INV-2027-0417", 0, 30, 1000, 1000)])
        listed_amounts = [transfer["amount"] for transfer in mill.list_transfers("all")]
        circle.advance_to_day(4)
        mill.import_bank_rows([(1, "Landlord", "Rent", -50)], 0, 3)
        return compare_results(
            ("listed credits", ["1000.00"], listed_amounts),
            ("set-offs of the prepaid invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)),
        )


driver.run_main(run_scenario, control=0)
