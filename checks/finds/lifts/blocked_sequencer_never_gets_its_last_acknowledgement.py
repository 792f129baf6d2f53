"""A sequencer crashes after its follower has saved a lift's settle entry, and the follower then blocks its key. The follower has no open lift, so it
refuses every connection, and the sequencer keeps the reservation and a changed net position."""

import signal

from driver import (
    ProxiedNetwork,
    advance_days,
    format_changes,
    get_reservation_count,
    log_message,
    run_main,
    wait_until,
)
from lifts_support import install_clocks, list_ring_pairs, post_invoices, run_cli, summarize_trustline


def run_scenario(options):
    with ProxiedNetwork(7, options.base_port, 0.2) as network:
        nodes, pairs = network.nodes, list_ring_pairs(4)
        install_clocks(network), network.create_nodes()
        # Three other firms hold the recovery records, so that the blocked firm waits for no inventory.
        network.open_trustlines([(index, holder) for index in range(4) for holder in (4, 5, 6)])
        assert wait_until(lambda: all(len(node.get_json("/v1/recovery")["holders"]) == 3 for node in nodes[:4]), 30), (
            "a firm has fewer than 3 holders after 30 s"
        )
        network.open_trustlines(pairs, 500000), post_invoices(network, pairs)
        sequencer, follower = sorted((0, 1), key=lambda index: nodes[index].key)
        assert wait_until(lambda: network.get_trustline(follower, sequencer)["balance"] == "0.00", 150, 0.005), (
            "the loop was not lifted within 150 s"
        )
        nodes[sequencer].stop_process(signal.SIGKILL)
        if not options.control:
            assert run_cli(nodes[follower], "block", nodes[sequencer].name)[0] == 0, "block failed"
        network.delay = 0
        nodes[sequencer].start_process()
        is_resolved = lambda: not any(map(get_reservation_count, nodes))
        if not wait_until(is_resolved, 75, 0.5):
            log_message(
                "after 75 s:",
                summarize_trustline(network, sequencer, follower),
                network.get_trustline(sequencer, follower)["connection"]["message"],
            )
            advance_days(network, 16), wait_until(is_resolved, 45, 0.5)
        print(
            "expected: a blocked key settles its open reservations (O9), within 31 s (X5) and two deadline periods (B4)"
        )
        print(
            "got: open reservations",
            {node.name: get_reservation_count(node) for node in nodes[:4]},
            "changed net positions",
            format_changes(nodes, {node.name: 0 for node in nodes}),
        )
        return not is_resolved()


run_main(run_scenario, control=0)
