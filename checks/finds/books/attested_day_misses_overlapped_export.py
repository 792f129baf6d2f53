"""A bookkeeper writes a longer export that it never books, then books a shorter one, and attests that one by its last day. The shorter export has recorded
no entries, so the complete import deducts its set-off again. The control has no longer export."""

import driver
from books_support import Circle, compare_results, pass_on_refusal


def run_scenario(options):
    with Circle(["Mill", "Bakery"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        mill.import_complete_export([(bakery, "INV-101", -12, 30, 1000, 1000)], -1)
        assert bakery.offer_opposite_invoice(mill, 400) == "400.00", "400.00 were not set off"
        circle.advance_to_day(2)
        if not options.control:
            mill.export_set_offs(0, 2, allow_provisional=True)
        with pass_on_refusal():
            print("booked export:", mill.export_set_offs(0, 1))
            mill.import_complete_export(
                [(bakery, "INV-101", -12, 30, 1000, 600)], 1, circle.format_date(1), confirm=True
            )
        return compare_results(("balance", "600.00", mill.get_balance(bakery)))


driver.run_main(run_scenario, control=0)
