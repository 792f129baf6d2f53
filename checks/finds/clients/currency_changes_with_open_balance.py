"""A EUR firm that owes 1,000.00 fails to open a trustline with a USD firm, and then sets currency to USD in config.toml. The node
starts although the EUR trustline is open and has a balance, and shows that debt as 0.00 or in USD."""

import time

from clients_support import report_result, require_success, set_config_value
from driver import Network, log_message, run_main, wait_until


def send_opening(node, peer):
    item = {"peer_key": peer.key, "address": peer.address, "granted_limit": "100", "accepted_limit": "100"}
    return require_success(node.send_request("POST", "/v1/trustlines/batch", {"items": [item]}))["items"][0][
        "trustline_id"
    ]


def add_usd_partner(network, firm):
    """Add USD firms until one of them has written its opening first, which depends on the order of the keys."""
    for index in range(400):
        partner = network.add_node(f"usd{index}")
        partner.create_directory()
        if partner.key > firm.key:
            continue
        set_config_value(partner, "currency", '"USD"')
        partner.start_process()
        send_opening(partner, firm)
        trustline_id = send_opening(firm, partner)
        if wait_until(lambda: firm.get_json(f"/v1/trustlines/{trustline_id}")["peer"]["open"], 3):
            return
    raise AssertionError("no USD firm has opened first")


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = sorted((0, 1), key=lambda index: network.nodes[index].key)
        firm = network.nodes[customer]
        require_success(network.post_document(supplier, customer, "invoice", "1", 100_000))
        if not options.control:
            add_usd_partner(network, firm)
        firm.stop_process()
        set_config_value(firm, "currency", '"USD"')
        firm.spawn_process()
        wait_until(lambda: not firm.is_online() or firm.send_request("GET", "/v1/status")[0] == 200, 20)
        time.sleep(2)
        if not firm.is_online():
            return report_result("the start is refused", "the start is refused")
        status = firm.get_status()
        log_message(
            "status:",
            status["currency"],
            "payable",
            status["payable"],
            "attention:",
            [item["kind"] for item in firm.list_items("/v1/attention")],
        )
        log_message("due bills:", firm.send_request("GET", "/v1/due-bills?due_by=2099-01-01"))
        log_message("ageing:", firm.send_request("GET", "/v1/ageing"))
        log_message("journal:", firm.send_request("GET", "/v1/journal"))
        return report_result("the start is refused", f"the node runs in {status['currency']}")


run_main(run_scenario, control=0)
