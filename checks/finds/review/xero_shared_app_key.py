"""Xero's idempotency keys belong to the app. Both ends of a trustline derive the same key, so with one app the second is refused.

--trigger none gives each firm its own client id.
"""

import driver
from review_support import Pair, XeroMock, report_result


def run_scenario(options):
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        xero, day = XeroMock(pair), pair.get_day(-2)
        for node, peer, sale, bill in [(pair.mill, pair.bakery, "M-1", "B-1"), (pair.bakery, pair.mill, "B-1", "M-1")]:
            books = xero.organisations[node.name]
            books.add_invoice("ACCREC", peer.name, sale, "300.00", day)
            books.add_invoice("ACCPAY", peer.name, bill, "300.00", day)
            books.add_receipt(pair.get_day())
            pair.connect_xero(node, node.name if options.trigger == "none" else "SHARED")
        # Mill's first list of payables has preceded the invoice B-1.
        pair.run_connector()
        assert driver.wait_until(lambda: not pair.list_open_amounts("payable"), 20), "B-1 was not set off"
        pair.advance_day()
        return report_result(
            "errors of the two firms' runs", [None, None], [pair.run_connector(node)["error"] for node in pair.nodes]
        )


driver.run_main(run_scenario, base_port=6000, trigger="shared")
