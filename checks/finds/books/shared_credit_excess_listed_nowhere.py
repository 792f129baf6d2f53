"""A third party pays 1,500 for two customers, and names one invoice of each. The two listings have only the totals of those invoices, so the other 500
are neither listed nor kept out of set-offs. The control names all three invoices."""

import driver
from books_support import Circle, compare_results
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Cafe"], [("Mill", "Bakery"), ("Mill", "Cafe")], options.base_port) as circle:
        mill, bakery, cafe = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices(
            [
                (bakery, "INV-101", -12, 30, 600, 600),
                (cafe, "INV-102", -10, 30, 400, 400),
                (bakery, "INV-103", -9, 30, 500, 500),
            ]
        )
        mill.import_bank_rows(
            [(-5, "Miller Holding", "INV-101 INV-102 " + ("INV-103" if options.control else "and others"), 1500)],
            -20,
            -1,
        )
        listed_amount = sum(parse_amount(transfer["amount"]) for transfer in mill.list_transfers("all"))
        print("set-offs of the paid invoices:", bakery.offer_opposite_invoice(mill, 1100))
        return compare_results(
            ("part of the credit that is not listed", "0.00", format_amount(max(0, 150000 - listed_amount)))
        )


driver.run_main(run_scenario, control=0)
