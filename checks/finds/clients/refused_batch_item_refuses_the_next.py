"""A batch has a payment that is refused, and then the payment of an announcement. The second is refused as a `possible_duplicate`
of the first, which was never saved."""

from clients_support import report_result, require_success
from driver import Network, log_message, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        require_success(network.post_document(0, 1, "invoice", "1", 100_000))
        require_success(network.post_document(1, 0, "announcement", "RUN-1", 40_000))
        assert network.wait_until_synced(20)
        base = {"trustline_id": network.trustline_ids[0, 1], "kind": "payment"}
        items = [
            {**base, "number": "TX-1", "amount": "25", "invoices": ["no such invoice"]},
            {**base, "number": "TX-2", "announcement": "RUN-1"},
        ]
        send_batch = lambda items: require_success(
            network.nodes[0].send_request("POST", "/v1/documents/batch", {"items": items})
        )["items"]
        results = send_batch(items[:1]) + send_batch(items[1:]) if options.control else send_batch(items)
        log_message(results)
        assert "error" in results[0], "the first item was not refused"
        return report_result("saved", results[1].get("state") or results[1]["error"]["code"])


run_main(run_scenario, control=0)
