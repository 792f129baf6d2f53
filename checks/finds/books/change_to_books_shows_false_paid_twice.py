"""A loop cancels an invoice provisionally, and the supplier chooses the source books before the cut-off. The set-off then pays no invoice, and shows as
paid twice although nothing was paid. The control keeps the source."""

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
        assert wait_until(lambda: mill.get_balance(bakery) == "0.00", 60), "the loop was not lifted"
        circle.wait_until_idle()
        if not options.control:
            mill.set_source("books")
        circle.advance_to_day(1)
        print(
            "attention:",
            [item["message"] for item in bakery.node.list_items("/v1/attention")],
            "open invoices:",
            mill.list_open_invoices(bakery),
        )
        return compare_results(("paid twice", "0.00", mill.get_trustline(bakery)["receivables"]["paid_twice"]))


driver.run_main(run_scenario, control=0)
