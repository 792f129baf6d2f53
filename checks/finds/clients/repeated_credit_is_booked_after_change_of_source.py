"""With `books`, an ERP posts a payment with `decision: record`, and the next complete export has that money. After a change to `typed`
it sends the same request again, and the debt falls a second time."""

import datetime

from clients_support import report_result, require_success
from driver import Network, log_message, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, today = network.nodes[0], datetime.datetime.now(datetime.UTC).date()
        get_day = lambda offset: str(today + datetime.timedelta(days=offset))

        def import_export(open_amount, offset):
            export = f"Customer,Invoice Number,Invoice Date,Total,Open Amount\nf1,17,{get_day(-10)},1000.00,{open_amount}\n".encode()
            path = f"/v1/imports?side=receivables&complete=true&posted_through={get_day(offset)}&set_offs_through=0&confirm=true"
            require_success(supplier.send_request("POST", path, export))

        post_credit = lambda: network.post_document(0, 1, "payment", "TX-1", 30_000, invoices=["17"], decision="record")
        import_export("1000.00", -5)
        log_message("first request:", require_success(post_credit()))
        import_export("700.00", 0)
        require_success(supplier.send_request("PUT", "/v1/source", {"source": "books" if options.control else "typed"}))
        assert network.get_trustline(0, 1)["balance"] == "700.00"
        log_message("repeat:", post_credit())
        return report_result("700.00", network.get_trustline(0, 1)["balance"])


run_main(run_scenario, control=0)
