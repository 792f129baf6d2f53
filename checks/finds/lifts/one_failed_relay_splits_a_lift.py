# Expected failure: bug 11706
# Not in CI: its trigger depends on timing
"""Known (docs/operations.md, E6). One relay, which is not on the loop and carries two of its edges, fails during a lift and returns after 8 days.
Two firms that were running all the time are split, and one loses 1,000.00."""

import signal
import time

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
    heal_link,
    install_clocks,
    list_ring_pairs,
    list_split_amounts,
    pass_days,
    post_invoices,
    wait_for_reservation,
)


def run_scenario(options):
    with ProxiedNetwork(7, options.base_port, 0.05) as network:
        nodes, pairs, relay = network.nodes[:6], list_ring_pairs(6), network.nodes[6]
        portless_indexes, relayed_pairs = (1, 2, 4, 5), [(1, 2), (4, 5)]
        relay_address, get_proxy_address = network.get_dial_address(-1, 6), network.get_dial_address
        relay.init_options = ["--listen-address", relay.address, "--advertised-address", relay_address, "--relay"]
        for index in portless_indexes:
            nodes[index].init_options = ["--no-listen"]
        install_clocks(network), network.create_nodes()

        def get_dial_address(source, target):
            if target == 6:
                return relay_address
            if target not in portless_indexes:
                return get_proxy_address(source, target)
            return f"{nodes[target].key}@{relay_address}" if source in portless_indexes else None

        network.get_dial_address = get_dial_address
        network.open_trustlines([(index, 6) for index in portless_indexes]), network.open_trustlines(pairs, 500000)
        time.sleep(3), post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(6))
        upstream, downstream = max(relayed_pairs, key=lambda pair: (pair[0] - initiator) % 6)
        wait_for_reservation(network, downstream, upstream)
        network.blocked_directions |= {(-1, 6), (6, -1)}
        relay.stop_process(signal.SIGKILL), network.reset_link(-1, 6), time.sleep(15)
        log_message(
            "committed:",
            [node.get_status()["statistics"]["committed_lift_count"] for node in nodes],
            "open reservations:",
            list(map(get_reservation_count, nodes)),
        )
        network.delay = 0
        pass_days(network, 6 if options.control else 8)
        heal_link(network, -1, 6), relay.start_process()
        assert network.wait_until_synced(120), "the trustlines did not sync within 120 s"
        wait_until(lambda: not any(map(get_reservation_count, nodes)), 35), time.sleep(2)
        changes = format_changes(nodes, {node.name: 0 for node in nodes})
        print("expected: one failed node never splits a lift, however long it is away (X2)")
        print("got: changed net positions", changes, "splits", list_split_amounts(nodes))
        return bool(changes)


run_main(run_scenario, control=0)
