"""A firm answers --collected-customers all, because it factors all invoices. A customer that connects later is neither asked about nor switched off,
so its factored invoice is set off. The control connects that customer before the answer."""

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Cafe"], [("Mill", "Bakery")], options.base_port) as circle:
        mill, bakery, cafe = circle.firms
        note = "Assigned to Northern Factoring Ltd"
        rows = [(bakery, "INV-101", -12, 30, 600, 600, note), (cafe, "INV-102", -4, 30, 1000, 1000, note)]
        if options.control:
            circle.connect_firms(mill, cafe)
        mill.import_complete_export(rows[:1], -5, extra_columns="Note", collected_customers="all")
        if not options.control:
            circle.connect_firms(mill, cafe)
        report = mill.import_complete_export(rows, -1, extra_columns="Note", collected_customers=None)
        print(
            "warnings:",
            report["warnings"],
            "needs_collection_answer:",
            report["summary"].get("needs_collection_answer"),
        )
        if report["summary"].get("needs_collection_answer"):
            return 0
        return compare_results(("set-offs of the factored invoice", "0.00", cafe.offer_opposite_invoice(mill, 1000)))


driver.run_main(run_scenario, control=0)
