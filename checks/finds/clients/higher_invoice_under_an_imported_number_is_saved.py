"""A complete export has posted invoice 17 with 100.00. An ERP then posts number 17 with 9,000.00 and other dates. The node answers
`saved` instead of `conflict`, and neither log has that amount."""

import datetime

from clients_support import report_result, require_success
from driver import Network, log_message, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        today = datetime.datetime.now(datetime.UTC).date()
        old_date, yesterday = today - datetime.timedelta(days=200), today - datetime.timedelta(days=1)
        if options.control:
            require_success(network.post_document(0, 1, "invoice", "17", 10_000, issue_date=str(old_date)))
        else:
            export = (
                f"Customer,Invoice Number,Invoice Date,Total,Open Amount\nf1,17,{old_date},100.00,100.00\n".encode()
            )
            path = (
                f"/v1/imports?side=receivables&complete=true&posted_through={yesterday}&set_offs_through=0&confirm=true"
            )
            require_success(network.nodes[0].send_request("POST", path, export))
        assert network.get_trustline(0, 1)["balance"] == "100.00"
        status, body = network.post_document(
            0, 1, "invoice", "17", 900_000, issue_date=str(today), due_date=str(today + datetime.timedelta(days=30))
        )
        assert network.wait_until_synced(20)
        amounts = [item["amount"] for item in network.nodes[1].list_items("/v1/invoices")]
        log_message(status, body, "invoices at the customer:", amounts)
        return report_result(
            "refused, or in the log",
            "refused, or in the log"
            if status >= 400 or "9000.00" in amounts
            else f"{body['state']}, and not in the log",
        )


run_main(run_scenario, control=0)
