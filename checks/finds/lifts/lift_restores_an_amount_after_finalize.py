"""`finalize` answers "Saved" while a restore has reserved the provisional amount, and does nothing. That restore aborts, and a lift that
starts afterwards takes the whole 1,000.00 back."""

import time

from driver import ProxiedNetwork, log_message, run_main, wait_until
from lifts_support import (
    create_restorable_loop,
    install_clocks,
    list_kinds,
    post_invoices,
    run_cli,
    set_time_of_day,
    summarize_trustline,
    wait_for_restore,
)


def run_scenario(options):
    with ProxiedNetwork(7, options.base_port, 0.1) as network:
        nodes = network.nodes
        install_clocks(network), set_time_of_day(network, 12 * 3600), network.create_nodes()
        detour = create_restorable_loop(network)
        if options.control:
            run_cli(nodes[2], "finalize", "f1"), run_cli(nodes[2], "finalize", "f0")
        post_invoices(network, detour)
        if not options.control:
            peer = wait_for_restore(network)
            absent_nodes = [node for index, node in enumerate(nodes) if index not in (2, peer)]
            [node.set_paused(True) for node in absent_nodes]
            log_message(summarize_trustline(network, 2, peer))
            assert run_cli(nodes[2], "finalize", f"f{peer}")[0] == 0, "finalize failed"
            log_message(summarize_trustline(network, 2, peer))
            time.sleep(7), [node.set_paused(False) for node in absent_nodes]
        else:
            peer = 1
        is_restored = wait_until(
            lambda: network.get_trustline(2, peer)["balance"] != "0.00", 30 if options.control else 150, 0.3
        )
        print("expected: after `finalize` is saved, no later lift restores the amount (X9)")
        print("got:", summarize_trustline(network, 2, peer), "log", list_kinds(network, 2, peer))
        # The first restore may have been revealed before the pause, and may then commit.
        kinds = list_kinds(network, 2, peer)
        return "restore" in kinds[kinds.index("finalize") :] or (is_restored and bool(options.control))


run_main(run_scenario, control=0)
