"""An export is made after a restart while one partner is offline. Its repeat after that partner has connected has the same rows under a new number.
The control has no offline partner."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Cafe"], [("Mill", "Bakery"), ("Mill", "Cafe")], options.base_port) as circle:
        mill, bakery, cafe = circle.firms
        mill.post_document(bakery, "invoice", "INV-101", 1000)
        bakery.offer_opposite_invoice(mill, 600)
        circle.advance_to_day(1)
        mill.post_document(cafe, "invoice", "INV-102", 50)
        if not options.control:
            cafe.node.stop_process()
        mill.node.stop_process()
        mill.node.start_process()
        circle.wait_until_idle()
        first_rows, first_number = mill.export_set_offs(0, 0)
        if not options.control:
            cafe.node.start_process()
        circle.wait_until_idle()
        rows, number = mill.export_set_offs(0, 0, ask=True)
        assert first_rows, "the first export has no rows"
        return compare_results(("rows of the repeat", first_rows, rows), ("number of the repeat", first_number, number))


driver.run_main(run_scenario, control=0)
