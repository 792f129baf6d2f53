"""A firm blocks a neighbour's key during a lift, while an invoice of that neighbour, the sequencer, is on its way. Every later connection
ends at that invoice, so the edge is never settled."""

import time

from driver import (
    ProxiedNetwork,
    advance_days,
    format_changes,
    get_reservation_count,
    log_message,
    run_main,
    wait_for_initiator,
    wait_until,
)
from lifts_support import (
    cut_link,
    expect_state,
    heal_link,
    install_clocks,
    list_ring_pairs,
    post_invoices,
    run_cli,
    summarize_trustline,
    wait_for_reservation,
)


def run_scenario(options):
    with ProxiedNetwork(7, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(4)
        install_clocks(network), network.create_nodes()
        # Three other firms hold the recovery records, so that the blocked firm waits for no inventory.
        network.open_trustlines([(index, holder) for index in range(4) for holder in (4, 5, 6)])
        assert wait_until(lambda: all(len(node.get_json("/v1/recovery")["holders"]) == 3 for node in nodes[:4]), 30), (
            "a firm has fewer than 3 holders after 30 s"
        )
        network.open_trustlines(pairs, 500000), post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(4))
        first, second = (initiator + 1) % 4, (initiator + 2) % 4
        sequencer, follower = sorted((first, second), key=lambda index: nodes[index].key)
        wait_for_reservation(network, first, second), wait_for_reservation(network, second, first)
        cut_link(network, first, second)
        if not options.control:
            expect_state(network.post_document(sequencer, follower, "invoice", "B-1", 500), "queued")
        assert run_cli(nodes[follower], "block", nodes[sequencer].name)[0] == 0, "block failed"
        time.sleep(3)
        network.delay = 0
        heal_link(network, first, second)
        is_resolved = lambda: not any(map(get_reservation_count, nodes))
        if not wait_until(is_resolved, 75, 0.5):
            log_message(
                "after 75 s:",
                summarize_trustline(network, follower, sequencer),
                network.get_trustline(sequencer, follower)["violation"],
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
