"""A firm's node restarts during a lift, and a neighbour that holds its recovery record has blocked its key meanwhile. They connect, but never
compare their logs, so the edge stays reserved and both net positions stay changed beyond two deadline periods."""

import signal

from driver import (
    ProxiedNetwork,
    format_changes,
    get_reservation_count,
    log_message,
    run_main,
    wait_for_initiator,
    wait_until,
)
from lifts_support import (
    install_clocks,
    list_ring_pairs,
    pass_days,
    post_invoices,
    run_cli,
    summarize_trustline,
    wait_for_commit,
    wait_for_reservation,
)


def run_scenario(options):
    with ProxiedNetwork(4, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(4)
        install_clocks(network)
        network.create_nodes(), network.open_trustlines(pairs, 500000), post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(4))
        blocker, firm, last = [(initiator + position) % 4 for position in (1, 2, 3)]
        wait_for_reservation(network, last, firm)
        nodes[firm].stop_process(signal.SIGKILL)
        wait_for_commit(network, (initiator, blocker, last))
        if not options.control:
            assert run_cli(nodes[blocker], "block", nodes[firm].name)[0] == 0, "block failed"
        network.delay = 0
        nodes[firm].start_process()
        is_resolved = lambda: not any(map(get_reservation_count, nodes))
        if not wait_until(is_resolved, 75, 0.5):
            log_message(
                "after 75 s:",
                summarize_trustline(network, blocker, firm),
                "connected:",
                network.get_trustline(blocker, firm)["connected"],
            )
            pass_days(network, 16), wait_until(is_resolved, 35, 0.5)
        print(
            "expected: a blocked key settles its open reservations (O9), within 31 s (X5) and two deadline periods (B4)"
        )
        print(
            "got: open reservations",
            {node.name: get_reservation_count(node) for node in nodes},
            "changed net positions",
            format_changes(nodes, {node.name: 0 for node in nodes}),
        )
        return not is_resolved()


run_main(run_scenario, control=0)
