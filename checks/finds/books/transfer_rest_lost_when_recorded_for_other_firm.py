"""A listed bank credit pays two customers. Recording one part for the other firm with confirm-payment --transfer ends the whole transfer,
so the rest is never booked and the paid invoice is set off. The control records the parts in the opposite order."""

import driver
from books_support import Circle, compare_results
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Cafe"], [("Mill", "Bakery"), ("Mill", "Cafe")], options.base_port) as circle:
        mill, bakery, cafe = circle.firms
        mill.set_source("bank", -20)
        mill.import_invoices([(bakery, "INV-101", -12, 30, 600, 600), (cafe, "INV-102", -10, 30, 400, 400)])
        mill.import_bank_rows([(-5, "Miller Holding", "INV-101 and cafe", 1000)], -20, -1)
        (transfer,) = mill.list_transfers()
        if options.control:
            mill.resolve_transfer(transfer, "record", 600)
            (transfer,) = mill.list_transfers()
        result = mill.node.run_command(
            "confirm-payment", "Cafe", "holding", "--transfer", transfer["id"], "--amount", "400"
        )
        print(result.stdout.strip(), result.stderr.strip())
        circle.wait_until_idle()
        listed_amount = sum(parse_amount(transfer["amount"]) for transfer in mill.list_transfers("all"))
        unexplained_amount = format_amount(parse_amount(mill.get_balance(bakery)) - listed_amount)
        return compare_results(
            ("part of the credit that is neither booked nor listed", "0.00", unexplained_amount),
            ("set-offs of the paid invoice", "0.00", bakery.offer_opposite_invoice(mill, 600)),
        )


driver.run_main(run_scenario, control=0)
