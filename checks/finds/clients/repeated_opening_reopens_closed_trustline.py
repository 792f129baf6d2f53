"""An owner closes a trustline, and its ERP then repeats its unchanged /v1/trustlines/batch, which the API calls harmless. The side
is open again, and the peer's next invoice is saved."""

from clients_support import report_result, require_success
from driver import Network, log_message, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, peer = network.nodes
        batch = {
            "items": [
                {"peer_key": peer.key, "address": peer.address, "granted_limit": "5000", "accepted_limit": "5000"}
            ]
        }
        require_success(firm.send_request("POST", "/v1/trustlines/batch", batch))
        require_success(firm.send_request("POST", f"/v1/trustlines/{network.trustline_ids[0, 1]}/close"))
        if not options.control:
            log_message("repeat:", firm.send_request("POST", "/v1/trustlines/batch", batch))
        assert network.wait_until_synced(20)
        _, body = network.post_document(1, 0, "invoice", "1", 500_000)
        return report_result("not_open", body.get("state") or body["error"]["code"])


run_main(run_scenario, control=0)
