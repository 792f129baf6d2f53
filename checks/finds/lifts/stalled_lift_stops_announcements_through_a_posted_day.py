"""A third firm fails during a lift that restores, so an invoice of the supplier waits for the limit (bug 11717). The supplier then
attests a day, which waits behind that invoice. From then on the customer's announcement of another invoice stays queued too.
The control attests no day."""

import datetime
import itertools
import signal
import time

from driver import ProxiedNetwork, run_main, wait_until
from lifts_support import (
    AMOUNT,
    ELAPSED_SECONDS,
    create_restorable_loop,
    expect_state,
    install_clocks,
    post_invoices,
    run_cli,
    set_time_of_day,
)


def count_started_lifts(nodes):
    return [node.get_status()["statistics"]["started_lift_count"] for node in nodes]


def run_trial(options, base_port):
    with ProxiedNetwork(7, base_port, 0.1) as network:
        nodes = network.nodes
        install_clocks(network), set_time_of_day(network, 12 * 3600), network.create_nodes()
        detour = create_restorable_loop(network, AMOUNT + 50000)
        old_counts = count_started_lifts(nodes)
        post_invoices(network, detour)
        list_initiators = lambda: [
            index for index, count in enumerate(count_started_lifts(nodes)) if count > old_counts[index]
        ]
        assert wait_until(list_initiators, 150, 0.005), "no second lift started within 150 s"
        # The failed firm must follow a restored edge, and precede the initiator.
        loop = [1, 3, 4, 5, 6, 0, 2]
        position = loop.index(list_initiators()[0])
        loop = loop[position:] + loop[:position]
        if not (edges := [edge for edge in itertools.pairwise(loop[:6]) if 2 in edge]):
            return None
        customer, supplier = edges[0]
        nodes[loop[6]].set_paused(True)
        assert wait_until(lambda: network.get_trustline(supplier, customer)["unlocked"] == "1000.00", 40), (
            "the restore was not unlocked within 40 s"
        )
        nodes[loop[6]].stop_process(signal.SIGKILL), network.set_clearing(False)
        expect_state(network.post_document(supplier, customer, "invoice", "B-1", 50000))
        expect_state(network.post_document(supplier, customer, "invoice", "B-2", 1000), "queued")
        if not options.control:
            now = datetime.datetime.fromtimestamp(time.time() + nodes[0].control[ELAPSED_SECONDS], datetime.UTC)
            run_cli(nodes[supplier], "posted-through", str(now.date() - datetime.timedelta(1)))
        time.sleep(3)
        print(network.post_document(customer, supplier, "announcement", "PAY-1", 50000, invoices=["B-1"]))
        is_saved = wait_until(lambda: nodes[customer].list_items("/v1/holds"), 20, 0.5)
        for index in (supplier, customer):
            print([(item["number"], item["reason"]) for item in nodes[index].list_items("/v1/outbox")])
        print(f"the announcement is saved while the third firm is away: expected True, got {is_saved}")
        return not is_saved


def run_scenario(options):
    for trial_index in range(10):
        if (result := run_trial(options, options.base_port + 100 * trial_index)) is not None:
            return result
    raise AssertionError("no restored edge came early enough in its lift in 10 trials")


run_main(run_scenario, control=0)
