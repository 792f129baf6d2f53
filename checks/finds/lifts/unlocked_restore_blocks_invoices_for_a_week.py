# Expected failure: bug 11717
"""A third firm fails during a lift that restores. Between two running firms with a balance of 0.00 and a limit of 1,000.00, an invoice of 10.00
then stays queued for days, also after the cut-off has made the reserved amount final."""

import itertools
import signal

from driver import ProxiedNetwork, log_message, run_main, wait_until
from lifts_support import (
    AMOUNT,
    create_restorable_loop,
    get_invoices,
    install_clocks,
    pass_days,
    post_invoices,
    set_time_of_day,
    summarize_invoices,
    summarize_trustline,
)


def run_trial(options, base_port):
    with ProxiedNetwork(7, base_port, 0.1) as network:
        nodes = network.nodes
        install_clocks(network), set_time_of_day(network, 12 * 3600), network.create_nodes()
        detour = create_restorable_loop(network, AMOUNT)
        started_counts = [node.get_status()["statistics"]["started_lift_count"] for node in nodes]
        post_invoices(network, detour)
        list_initiators = lambda: [
            index
            for index, node in enumerate(nodes)
            if node.get_status()["statistics"]["started_lift_count"] > started_counts[index]
        ]
        assert wait_until(list_initiators, 150, 0.005), "no second lift started within 150 s"
        # The lift goes 1, 3, 4, 5, 6, 0, 2, 1. The failed firm must follow a restored edge, and precede the initiator.
        loop = [1, 3, 4, 5, 6, 0, 2]
        position = loop.index(list_initiators()[0])
        loop = loop[position:] + loop[:position]
        edges = [edge for edge in itertools.pairwise(loop) if 2 in edge]
        if not edges or loop[6] in edges[0]:
            return None
        customer, supplier = edges[0]
        nodes[loop[6]].set_paused(True)
        assert wait_until(lambda: network.get_trustline(supplier, customer)["unlocked"] == "1000.00", 40), (
            "the restore was not unlocked within 40 s"
        )
        nodes[loop[6]].stop_process(signal.SIGKILL)
        if options.control:
            network.set_clearing(False), nodes[loop[6]].start_process()
        assert wait_until(lambda: not network.get_trustline(loop[0], loop[6])["connected"] or options.control, 30), (
            "the failed firm is still connected"
        )
        log_message(network.post_document(supplier, customer, "invoice", "B-1", 1000))
        is_saved = lambda: "B-1" in get_invoices(network, supplier, customer)
        if not wait_until(is_saved, 45, 0.5):
            network.delay = 0
            pass_days(network, 5), wait_until(is_saved, 10)
        print("expected: the invoice of 10.00 is saved while the third firm is away (B10, B11, C7)")
        print(
            f"got: saved {is_saved()},",
            summarize_trustline(network, supplier, customer),
            summarize_invoices(network, supplier, customer),
            "outbox",
            [(item["number"], item["reason"]) for item in nodes[supplier].list_items("/v1/outbox")],
        )
        return not is_saved()


def run_scenario(options):
    for trial_index in range(10):
        if (result := run_trial(options, options.base_port + 100 * trial_index)) is not None:
            return result
    raise AssertionError("no restored edge came early enough in its lift in 10 trials")


run_main(run_scenario, control=0)
