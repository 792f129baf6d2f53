"""An opening and a closure are queued for an offline peer, and the opening is repeated. The side must end closed."""

from clients_support import report_result, require_success
from driver import Network, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        firm, peer = network.nodes

        def open_side(node, other):
            item = {"peer_key": other.key, "address": other.address, "granted_limit": "50", "accepted_limit": "50"}
            return require_success(node.send_request("POST", "/v1/trustlines/batch", {"items": [item]}))["items"][0]

        path = f"/v1/trustlines/{open_side(firm, peer)['trustline_id']}"
        require_success(firm.send_request("POST", path + "/close"))
        if not options.control:
            open_side(firm, peer)
        open_side(peer, firm)
        assert wait_until(lambda: network.wait_until_synced(1) and firm.get_json(path)["peer"]["open"], 90)
        return report_result(False, firm.get_json(path)["own"]["open"])


run_main(run_scenario, control=0)
