"""Complete payables omit a paid bill of a peer. They have a bill with its number of another firm, whose name is the peer's with a town in
brackets. That row counts for the peer, and paid debt is set off. The control's name has no brackets."""

import types

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.post_document(mill, "invoice", "1001", 1000, issue_date=circle.format_date(-9))
        other_firm = types.SimpleNamespace(name="Corner Bakery " + ("Leeds" if options.control else "(Leeds)"))
        mill.import_complete_export([(other_firm, "1001", -5, 20, 300, 300)], -1, side="payables")
        return compare_results(("set off", "0.00", mill.offer_opposite_invoice(bakery, 1000)))


driver.run_main(run_scenario, control=0)
