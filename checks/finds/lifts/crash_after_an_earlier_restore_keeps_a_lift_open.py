"""Each firm of a loop has once been restored by its holders, and has caught up with all partners. One then crashes in a lift, with its disk intact,
while a partner outside the loop is off. The loop reconnects, but the lift stays open. The control has no earlier restore."""

import argparse
import glob
import os
import signal
import time

from driver import Network, Node, ProxiedNetwork, get_reservation_count, run_main, wait_for_initiator, wait_until
from lifts_support import is_sequencer, list_ring_pairs, open_one_way_trustlines, post_invoices


def restore_ledger(network: Network, node: Node) -> None:
    node.stop_process()
    for path in glob.glob(node.directory + "/ledger.sqlite*"):
        os.remove(path)
    node.start_process()
    is_restored = lambda: node.get_status()["synced_count"] == 3 and node.get_json("/v1/recovery")["state"] == "running"
    assert wait_until(is_restored, 60) and network.wait_until_synced(60), f"{node.name} was not restored within 60 s"


def run_trial(options: argparse.Namespace, base_port: int) -> bool | None:
    """Return whether a reservation stays open, or None if no edge of the lift suits the trigger."""
    with ProxiedNetwork(7, base_port) as network:
        nodes, pairs, partner = network.nodes[:6], list_ring_pairs(6), network.nodes[6]
        network.create_nodes()
        open_one_way_trustlines(network, pairs), network.open_trustlines([(index, 6) for index in range(6)])
        for node in nodes:
            has_holders = lambda: sum(holder["current"] for holder in node.get_json("/v1/recovery")["holders"]) == 3
            assert wait_until(has_holders, 30), f"{node.name} has fewer than 3 current holders"
            if not options.control:
                restore_ledger(network, node)
        partner.stop_process()
        network.delay = 0.1
        time.sleep(3), post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(6))
        loop = [(initiator + position) % 6 for position in range(6)]
        positions = [position for position in range(2, 6) if is_sequencer(network, loop[position - 1], loop[position])]
        if not positions:
            return None
        firm = nodes[loop[positions[0]]]
        firm.set_paused(True), time.sleep(4), firm.stop_process(signal.SIGKILL)
        network.set_clearing(False)
        firm.start_process()
        is_connected = lambda: all(
            network.get_trustline(*ends)["synced"] for pair in pairs for ends in (pair, pair[::-1])
        )
        assert wait_until(is_connected, 90, 0.5), "the loop did not sync within 90 s"
        firm.send_request("PUT", "/v1/clearing", {"enabled": False})
        is_resolved = wait_until(lambda: not any(map(get_reservation_count, nodes)), 40, 0.5)
        print("expected: the reservations resolve within 31.2 s once the loop is connected")
        print("got: open reservations by position:", [get_reservation_count(nodes[index]) for index in loop])
        return not is_resolved


def run_scenario(options: argparse.Namespace) -> bool:
    for trial_index in range(5):
        if (result := run_trial(options, options.base_port + 60 * trial_index)) is not None:
            return result
    raise AssertionError("no edge had its upstream end as the sequencer in 5 trials")


run_main(run_scenario, control=0)
