"""One clerk records a listed credit for another customer, whose node is paused. While that request waits, a second clerk records the same credit for
the listed customer, and both are booked. The control's second request follows the first one's answer."""

import threading

import driver
from books_support import Circle, RequestError, compare_results
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Cafe"], [("Mill", "Bakery"), ("Mill", "Cafe")], options.base_port) as circle:
        mill, bakery, cafe = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-101", -12, 30, 600, 600), (cafe, "INV-102", -10, 30, 600, 600)])
        mill.import_bank_rows([(-5, "Miller Holding", "INV-101", 600)], -20, -1)
        (transfer,) = mill.list_transfers()
        cafe.node.set_paused(True)
        thread = threading.Thread(
            target=lambda: print(mill.post_document(cafe, "payment", "holding", transfer=transfer["id"])["state"])
        )
        thread.start()
        thread.join(None if options.control else 0.7)
        try:
            print(mill.resolve_transfer(transfer, "record")["state"])
        except RequestError as error:
            print(error)
        thread.join()
        cafe.node.set_paused(False)
        circle.wait_until_idle()
        booked_amount = 120000 - parse_amount(mill.get_balance(bakery)) - parse_amount(mill.get_balance(cafe))
        return compare_results(("booked of one credit of 600.00", "600.00", format_amount(booked_amount)))


driver.run_main(run_scenario, control=0)
