"""Known (E11, limit 7 of docs/promises.md). After a loop of 1,000.00 has committed, both ends of one edge lose their ledgers.
That edge returns without the lift, so one firm gains the amount and the other loses it, and `splits` is empty."""

import signal
import time

from core_support import create_nodes, expect_state, list_attention_kinds, remove_ledger, wait_for_holders
from driver import Network, Node, format_changes, map_parallel, run_main, wait_until


def run_scenario(options):
    with Network(4, options.base_port) as network:
        nodes, pairs = network.nodes, [(index, (index + 1) % 4) for index in range(4)]
        create_nodes(network)
        network.open_trustlines(pairs, 500000)
        network.set_clearing(False)
        map_parallel(lambda pair: expect_state(network.post_document(*pair, "invoice", "A-1", 100000), "saved"), pairs)
        for node in nodes:
            wait_for_holders(node, 2), node.send_request("POST", "/v1/recovery/store")
        network.set_clearing(True)
        assert wait_until(lambda: all(network.get_trustline(*pair)["balance"] == "0.00" for pair in pairs), 200), (
            "the loop was not lifted within 200 s"
        )
        time.sleep(20)
        victims = nodes[: 1 if options.control else 2]
        for node in victims:
            node.stop_process(signal.SIGKILL)
        map_parallel(remove_ledger, victims), map_parallel(Node.start_process, victims)
        assert wait_until(lambda: all(node.get_status()["synced_count"] == 2 for node in nodes), 90), (
            "the trustlines did not sync within 90 s"
        )
        time.sleep(5)
        changes = format_changes(nodes, {node.name: 0 for node in nodes})
        print("expected: no net position changes")
        print(
            "got:",
            changes,
            "splits",
            [len(node.list_items("/v1/splits")) for node in nodes],
            "attention",
            [list_attention_kinds(node) for node in victims],
        )
        return bool(changes)


run_main(run_scenario, control=0)
