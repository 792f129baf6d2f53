"""Both ends of one edge and the initiator return with directory copies from before a lift, within a minute. Only node 1 has
got the secret. The initiator, which is at neither end of the lost edge, loses 1,000.00."""

import shutil
import signal
import time

from driver import (
    Node,
    ProxiedNetwork,
    format_changes,
    get_reservation_count,
    log_message,
    map_parallel,
    run_main,
    wait_for_initiator,
    wait_until,
)
from lifts_support import (
    cut_link,
    heal_link,
    is_sequencer,
    list_kinds,
    list_ring_pairs,
    post_invoices,
    wait_for_reservation,
)


def run_scenario(options):
    with ProxiedNetwork(5, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(5)
        (
            network.create_nodes(),
            network.open_trustlines(pairs, 500000),
            network.set_clearing(False),
            post_invoices(network, pairs),
        )
        time.sleep(2), map_parallel(Node.stop_process, nodes)
        for node in nodes:
            shutil.copytree(node.directory, node.directory + ".copy")
        map_parallel(Node.start_process, nodes)
        assert network.wait_until_synced(60), "the trustlines did not sync within 60 s"
        network.set_clearing(True)
        initiator = wait_for_initiator(network, range(5))
        _, first, second, third, last = [(initiator + position) % 5 for position in range(5)]
        wait_for_reservation(network, last, third)
        cut_link(network, first, second)
        if is_sequencer(network, initiator, last):
            wait_for_reservation(network, last, initiator)
        network.blocked_directions.add((initiator, last))
        assert wait_until(lambda: nodes[first].get_status()["statistics"]["committed_lift_count"], 5, 0.01), (
            "node 1 did not commit within 5 s"
        )
        cut_link(network, initiator, first), cut_link(network, initiator, last)
        victims = [nodes[index] for index in (initiator, second, third)]
        for node in victims:
            node.stop_process(signal.SIGKILL)
        for node in victims[:1] if options.control else victims:
            shutil.rmtree(node.directory), shutil.copytree(node.directory + ".copy", node.directory)
        heal_link(network, initiator, last), map_parallel(Node.start_process, victims)
        network.set_clearing(False)
        wait_until(lambda: not get_reservation_count(nodes[last]), 40)
        log_message("log of the last edge:", list_kinds(network, last, initiator))
        heal_link(network, initiator, first), heal_link(network, first, second)
        assert network.wait_until_synced(90), "the trustlines did not sync within 90 s"
        wait_until(lambda: not any(map(get_reservation_count, nodes)), 40), time.sleep(2)
        changes = format_changes(nodes, {node.name: 0 for node in nodes})
        print(
            f"expected: the initiator f{initiator} keeps its net position (X4); a lost edge splits only its own ends f{second} and f{third}"
        )
        print(
            "got: changed net positions",
            changes,
            "splits",
            {node.name: [item["net_change"] for item in node.list_items("/v1/splits")] for node in nodes},
        )
        return nodes[initiator].name in changes


run_main(run_scenario, control=0)
