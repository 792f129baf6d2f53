# Expected failure: bug 7752
"""Known (7752). A third firm fails during a lift. On a one-way trustline between two running firms, an announcement stays queued for days, and the
cut-off of an earlier provisional amount of 400.00 waits behind it."""

import signal
import time

from driver import ProxiedNetwork, log_message, run_main, wait_until
from lifts_support import (
    install_clocks,
    list_ring_pairs,
    open_one_way_trustlines,
    pass_days,
    post_invoices,
    set_time_of_day,
    wait_for_balances,
)


def run_scenario(options):
    with ProxiedNetwork(4, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(4)
        install_clocks(network), set_time_of_day(network, 12 * 3600), network.create_nodes()
        network.open_trustlines(pairs, 500000) if options.control else open_one_way_trustlines(network, pairs)
        post_invoices(network, pairs, "A-1", 40000), wait_for_balances(network, pairs)
        count_lifts = lambda: [node.get_status()["statistics"]["started_lift_count"] for node in nodes]
        old_counts = count_lifts()
        post_invoices(network, pairs, "A-2")
        assert wait_until(lambda: count_lifts() != old_counts, 150, 0.005), "no second lift started within 150 s"
        supplier = next(index for index, count in enumerate(count_lifts()) if count != old_counts[index])
        customer, failed_node = (supplier + 1) % 4, nodes[(supplier + 3) % 4]
        failed_node.set_paused(True)
        assert wait_until(lambda: network.get_trustline(customer, supplier)["unlocked"] == "1000.00", 40), (
            "the first edge was not unlocked within 40 s"
        )
        failed_node.stop_process(signal.SIGKILL)
        log_message(network.post_document(customer, supplier, "announcement", "PAY-1", invoices=["A-2"]))
        network.delay = 0
        time.sleep(5), pass_days(network, 4), time.sleep(15)
        view, outbox = (
            network.get_trustline(supplier, customer),
            [(item["number"], item["reason"]) for item in nodes[customer].list_items("/v1/outbox")],
        )
        print("expected: the announcement and the cut-off pass the unlocked reservation (X11, X8)")
        print(
            f"got: after 4 days the outbox has {outbox}, and {view['provisional']} is provisional with the cut-off {view['cut_off']}"
        )
        return bool(outbox) or view["provisional"] != "0.00"


run_main(run_scenario, control=0)
