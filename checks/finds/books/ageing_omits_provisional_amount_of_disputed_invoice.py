"""A loop cancels an invoice provisionally, and the customer then disputes it. Ageing shows the whole invoice as owed and no credit, although the balance
is zero. The control has no dispute."""

import driver
from books_support import Circle, compare_results
from driver import format_amount, parse_amount, wait_until


def run_scenario(options):
    with Circle(
        ["Mill", "Bakery", "Farm"], [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")], options.base_port
    ) as circle:
        mill, bakery, farm = circle.firms
        for supplier, customer in (mill, bakery), (bakery, farm), (farm, mill):
            supplier.post_document(customer, "invoice", f"{supplier.name}-1", 600)
        assert wait_until(lambda: mill.get_balance(bakery) == "0.00", 60), "the loop was not lifted"
        circle.wait_until_idle()
        if not options.control:
            bakery.post_document(mill, "dispute", "D-1", invoices=["Mill-1"])
        circle.wait_until_idle()
        totals = mill.call_api("GET", "/v1/ageing")["receivable"]
        return compare_results(
            (
                "ageing total less credit",
                mill.get_balance(bakery),
                format_amount(parse_amount(totals["total"]) - parse_amount(totals["credit"])),
            )
        )


driver.run_main(run_scenario, control=0)
