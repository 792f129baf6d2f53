# Expected failure: bug 10909
"""A firm loses its ledger during a lift, and is restored by its holders. The whole loop is connected again, but the lift's reservations stay open
for a week, because one of that firm's partners, which is not on the loop, is offline."""

import glob
import os
import signal
import time

from driver import ProxiedNetwork, get_reservation_count, log_message, run_main, wait_for_initiator, wait_until
from lifts_support import (
    get_path,
    install_clocks,
    is_sequencer,
    list_attention_kinds,
    list_ring_pairs,
    open_one_way_trustlines,
    pass_days,
    post_invoices,
)


def run_trial(options, base_port):
    with ProxiedNetwork(7, base_port, 0.1) as network:
        nodes, pairs, partner = network.nodes[:6], list_ring_pairs(6), network.nodes[6]
        install_clocks(network), network.create_nodes()
        open_one_way_trustlines(network, pairs), network.open_trustlines([(index, 6) for index in range(6)])
        for node in nodes:
            assert wait_until(
                lambda: sum(holder["current"] for holder in node.get_json("/v1/recovery")["holders"]) == 3, 30
            ), "a firm has fewer than 3 current holders"
        if not options.control:
            partner.stop_process()
        time.sleep(3), post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(6))
        loop = [(initiator + position) % 6 for position in range(6)]
        positions = [position for position in range(2, 6) if is_sequencer(network, loop[position - 1], loop[position])]
        if not positions:
            return None
        firm = nodes[loop[positions[0]]]
        firm.set_paused(True), time.sleep(4), firm.stop_process(signal.SIGKILL)
        network.set_clearing(False)
        for path in glob.glob(firm.directory + "/ledger.sqlite*"):
            os.remove(path)
        firm.start_process()
        is_connected = lambda: all(
            network.nodes[index].send_request("GET", get_path(network, index, peer))[1].get("synced")
            for pair in pairs
            for index, peer in (pair, pair[::-1])
        )
        assert wait_until(is_connected, 90, 0.5), "the loop did not sync within 90 s"
        log_message(
            "the loop is synced; recovery:",
            firm.get_json("/v1/recovery")["state"],
            "attention:",
            list_attention_kinds(firm),
        )
        network.post_document(loop[1], loop[0], "announcement", "PAY-1", invoices=["A-1"])
        is_resolved = lambda: not any(map(get_reservation_count, nodes))
        if not wait_until(is_resolved, 95, 0.5):
            network.delay = 0
            pass_days(network, 6), wait_until(is_resolved, 10)
        print(
            "expected: the reservations resolve within 31.2 s once the loop is connected and the restore has ended (X5)"
        )
        print(
            "got: open reservations by position",
            [get_reservation_count(nodes[index]) for index in loop],
            "outbox at position 1",
            [(item["number"], item["reason"]) for item in nodes[loop[1]].list_items("/v1/outbox")],
        )
        return not is_resolved()


def run_scenario(options):
    for trial_index in range(5):
        if (result := run_trial(options, options.base_port + 100 * trial_index)) is not None:
            return result
    raise AssertionError("no edge had its upstream end as the sequencer in 5 trials")


run_main(run_scenario, control=0)
