"""A QuickBooks export books a set-off to a supplier. After the firm's first invoice to that supplier, a repeat has the same number but another Name.
The control issues no such invoice."""

import driver
from books_support import Circle, compare_results
from driver import wait_until


def run_scenario(options):
    with Circle(
        ["Mill", "Bakery", "Farm"], [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")], options.base_port
    ) as circle:
        mill, bakery, farm = circle.firms
        for supplier, customer in (mill, bakery), (bakery, farm), (farm, mill):
            supplier.post_document(customer, "invoice", f"{supplier.name}-1", 600)
        assert wait_until(lambda: mill.get_balance(bakery) == "0.00" and mill.get_balance(farm) == "0.00", 60), (
            "the loop was not lifted"
        )
        circle.advance_to_day(2)
        list_names = lambda: sorted(row["Name"] for row in mill.export_set_offs(0, 1, "quickbooks")[0] if row["Name"])
        first_names = list_names()
        if not options.control:
            mill.post_document(farm, "invoice", "Mill-2", 50)
        return compare_results(("names in the repeat", first_names, list_names()))


driver.run_main(run_scenario, control=0)
