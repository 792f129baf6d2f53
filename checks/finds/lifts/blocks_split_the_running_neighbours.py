"""A firm's node restarts during a lift that commits, and both neighbours block its key and unblock it 8 days later, ten minutes apart. All nodes
were running and connected, but the firm aborts, and its downstream neighbour loses 1,000.00 for good."""

import signal
import time

from driver import ProxiedNetwork, format_changes, get_reservation_count, run_main, wait_for_initiator, wait_until
from lifts_support import (
    install_clocks,
    list_kinds,
    list_ring_pairs,
    list_split_amounts,
    pass_days,
    pass_idle_time,
    post_invoices,
    run_cli,
    wait_for_commit,
    wait_for_reservation,
)


def run_scenario(options):
    with ProxiedNetwork(4, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(4)
        install_clocks(network)
        network.create_nodes(), network.open_trustlines(pairs, 500000), post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(4))
        upstream, firm, downstream = [(initiator + position) % 4 for position in (1, 2, 3)]
        wait_for_reservation(network, downstream, firm)
        nodes[firm].stop_process(signal.SIGKILL)
        wait_for_commit(network, (initiator, upstream, downstream))
        for index in () if options.control else (upstream, downstream):
            assert run_cli(nodes[index], "block", nodes[firm].name)[0] == 0, "block failed"
        network.delay = 0
        nodes[firm].start_process()
        wait_until(lambda: not any(map(get_reservation_count, nodes)), 20)
        if any(map(get_reservation_count, nodes)):
            pass_days(network, 8)
        for index in () if options.control else (downstream, upstream):
            run_cli(nodes[index], "unblock", nodes[firm].name)
            assert wait_until(lambda: network.get_trustline(index, firm)["synced"], 60), (
                "the trustline did not sync within 60 s"
            )
            time.sleep(2), pass_idle_time(network, 600), time.sleep(2)
        wait_until(lambda: not any(map(get_reservation_count, nodes)), 35)
        changes = format_changes(nodes, {node.name: 0 for node in nodes})
        print(f"expected: no net position changes: only f{firm} failed, for a few seconds (B3, X1, X2, O9)")
        print(
            "got: changed net positions",
            changes,
            "splits",
            list_split_amounts(nodes),
            "log",
            list_kinds(network, downstream, firm),
        )
        return bool(changes)


run_main(run_scenario, control=0)
