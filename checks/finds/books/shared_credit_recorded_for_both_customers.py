"""One bank credit of 1,000 is listed under two customers. Recording 1,000 for each is accepted without a question, so the money is booked twice.
The control dismisses the second listing."""

import driver
from books_support import Circle, RequestError, compare_results
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Cafe"], [("Mill", "Bakery"), ("Mill", "Cafe")], options.base_port) as circle:
        mill, bakery, cafe = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-101", -12, 30, 1000, 1000), (cafe, "INV-102", -10, 30, 1000, 1000)])
        mill.import_bank_rows([(-5, "Miller Holding", "INV-101 INV-102", 1000)], -20, -1)
        first, second = mill.list_transfers()
        mill.resolve_transfer(first, "record", 1000)
        try:
            mill.resolve_transfer(second, "dismiss") if options.control else mill.resolve_transfer(
                second, "record", 1000
            )
        except RequestError as error:
            print(error)
        booked_amount = 200000 - parse_amount(mill.get_balance(bakery)) - parse_amount(mill.get_balance(cafe))
        return compare_results(("booked of one credit of 1000.00", "1000.00", format_amount(booked_amount)))


driver.run_main(run_scenario, control=0)
