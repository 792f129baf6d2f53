"""`recover --partner` names a partner that was off while the list of holders grew. Its list has only itself, so a firm without an open
port is `running` at once with an empty attention list. It lacks two trustlines and a `queued` invoice, which two online holders have."""

import argparse

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, get_recovery, read_phrase, recover_node, report_result, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(4, options.base_port) as network:
        firm, first_partner = network.nodes[:2]
        firm.init_options = ["--no-listen"]
        network.create_nodes()
        phrase = read_phrase(firm)
        network.open_trustlines([(0, 1)])
        wait_for_holders(firm, 1)
        first_partner.stop_process()
        network.open_trustlines([(0, 2), (0, 3)])
        for index in 2, 3:
            assert network.post_document(0, index, "invoice", "INV-1", 100000)[1]["state"] == "saved"
        assert network.post_document(0, 1, "invoice", "INV-2", 500000)[1]["state"] == "queued"
        wait_for_holders(firm, 2)

        destroy_directory(firm)
        first_partner.start_process()
        recover_node(firm, phrase, network.nodes[2] if options.control else first_partner)
        expected = {"f1": "5000.00", "f2": "1000.00", "f3": "1000.00"}
        read_balances = lambda: {item["peer_name"]: item["balance"] for item in firm.list_items("/v1/trustlines")}
        wait_until(lambda: read_balances() == expected, 35)
        state, attention = get_recovery(firm)["state"], [item["kind"] for item in firm.list_items("/v1/attention")]
        print("state:", state, "attention:", attention)
        # A node that cannot reach its other holders may instead wait for its owner.
        return report_result("balances after the recovery", expected, read_balances()) and state == "running"


run_main(run_scenario, control=0)
