# Expected failure: bug 12220
"""Two of three holders are off. The owner writes them off, so they are replaced at once, and withdraws a queued invoice, which all
three current holders store. The firm, which has no open port, then recovers from a replaced holder while the current holders are off.
The old records are under three days old, so the withdrawn invoice is saved. In the control four days pass before the recovery."""

import argparse

from driver import Network, Node, advance_days, install_preload, map_parallel, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    run_json,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(7, options.base_port) as network:
        firm, customer = network.nodes[0], network.nodes[6]
        firm.init_options = ["--no-listen"]
        install_preload(network)
        network.create_nodes()
        phrase = read_phrase(firm)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4), (0, 5), (0, 6)])
        customer.stop_process()
        assert network.post_document(0, 6, "invoice", "WITHDRAWN", 500000)[1]["state"] == "queued"
        wait_for_holders(firm, 3)
        map_parallel(Node.stop_process, network.nodes[1:3])
        for node in network.nodes[1:3]:
            run_cli(firm, "write-off", node.name)

        def has_new_holders() -> bool:
            holders = run_json(firm, "recovery", "--store")["holders"]
            return sorted(holder["peer_name"] for holder in holders if holder["current"]) == ["f3", "f4", "f5"]

        assert wait_until(has_new_holders, 20), get_recovery(firm)
        run_cli(firm, "withdraw", customer.name, "WITHDRAWN", "--force")
        wait_for_holders(firm, 3)

        destroy_directory(firm)
        map_parallel(Node.stop_process, network.nodes[3:6])
        if options.control:
            advance_days(network, 4)
        map_parallel(Node.start_process, [*network.nodes[1:3], customer])
        recover_node(firm, phrase, network.nodes[1])
        wait_until(lambda: customer.list_items("/v1/invoices"), 20)
        kinds = [item["kind"] for item in firm.list_items("/v1/attention")]
        print("state:", get_recovery(firm)["state"], "attention:", kinds)
        numbers = [item["number"] for item in customer.list_items("/v1/invoices")]
        return report_result("invoices at the customer", [], numbers)


run_main(run_scenario, control=0)
