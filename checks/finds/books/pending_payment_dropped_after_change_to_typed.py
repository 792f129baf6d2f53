"""A payment is entered with the source books, and stays pending. After a change to typed, entering it again books nothing, and posted-through
drops it without a question, so the paid invoice is set off. The control enters it only after the change."""

import driver
from books_support import Circle, compare_results, pass_on_refusal
from driver import format_amount, parse_amount


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_complete_export([(bakery, "INV-101", -12, 30, 1000, 1000)], -2)
        enter_payment = lambda: print(
            mill.post_document(
                bakery, "payment", "TX-77", 1000, invoices=["INV-101"], value_date=circle.format_date(-1)
            )
        )
        if not options.control:
            enter_payment()
        with pass_on_refusal():
            mill.set_source("typed")
        enter_payment()
        circle.advance_to_day(1)
        mill.post_day(0)
        circle.wait_until_idle()
        listed_amount = sum(parse_amount(transfer["amount"]) for transfer in mill.list_transfers("all"))
        return compare_results(
            (
                "balance less listed transfers",
                "0.00",
                format_amount(parse_amount(mill.get_balance(bakery)) - listed_amount),
            ),
            ("set-offs of the paid invoice", "0.00", bakery.offer_opposite_invoice(mill, 1000)),
        )


driver.run_main(run_scenario, control=0)
