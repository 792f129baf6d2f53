# Expected failure: bug 11217
"""A firm without a port gets a second relay while its partner's node is off, and then loses the first relay. The trustline stays
down, although the firm is connected to a relay that the partner can reach."""

import time

from clients_support import connect_by_invitation, report_result, set_config_value
from driver import Network, Node, log_message, map_parallel, run_main, wait_until


def run_scenario(options):
    with Network(4, options.base_port) as network:
        firm, partner, first_relay, second_relay = network.nodes
        firm.init_options = partner.init_options = ["--no-listen"]
        map_parallel(Node.create_directory, network.nodes)
        for relay in (first_relay, second_relay):
            set_config_value(relay, "relay", "true")
        map_parallel(Node.start_process, network.nodes)
        wait_for_relays = lambda count: wait_until(
            lambda: len(firm.get_json("/v1/addresses")["addresses"]) == count, 30
        )
        connect_by_invitation(first_relay, firm)
        assert wait_for_relays(1), "the firm has no relay"
        trustline_id = connect_by_invitation(firm, partner)
        if not options.control:
            partner.stop_process()
        connect_by_invitation(second_relay, firm)
        assert wait_for_relays(2), "the firm has no second relay"
        time.sleep(6)
        partner.stop_process()
        first_relay.stop_process()
        partner.start_process()
        read_connection = lambda: partner.get_json(f"/v1/trustlines/{trustline_id}")["connection"]
        wait_until(lambda: read_connection()["state"] == "relayed", options.timeout, 1)
        log_message(read_connection())
        return report_result("relayed", read_connection()["state"])


run_main(run_scenario, control=0, timeout=100)
