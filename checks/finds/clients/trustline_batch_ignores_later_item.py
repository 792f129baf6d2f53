"""A batch of /v1/trustlines/batch names one peer twice: first with a higher limit, then with the current one. The last item is
answered `saved`, but the first item's limit stays."""

from clients_support import report_result, require_success
from driver import Network, log_message, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = network.nodes
        build_item = lambda limit: {"peer_key": customer.key, "granted_limit": limit, "accepted_limit": "0"}
        send_batch = lambda *limits: require_success(
            supplier.send_request("POST", "/v1/trustlines/batch", {"items": list(map(build_item, limits))})
        )["items"]
        send_batch("1000")
        assert network.wait_until_synced(20)
        results = send_batch("50000") + send_batch("1000") if options.control else send_batch("50000", "1000")
        log_message(results)
        assert network.wait_until_synced(20)
        if "error" in results[1]:
            return report_result("the repeated peer is refused", "the repeated peer is refused")
        log_message("invoice of 40000.00:", network.post_document(0, 1, "invoice", "1", 4_000_000))
        return report_result("1000.00", network.get_trustline(0, 1)["own"]["granted_limit"])


run_main(run_scenario, control=0)
