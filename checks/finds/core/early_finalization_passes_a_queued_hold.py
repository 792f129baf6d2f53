"""While a link is down, a supplier queues a hold on its wrong invoice A, and its customer then queues an announcement for invoice C.
The announcement passes the hold and finalizes a set-off, which pays A for good. The hold is refused."""

import time

from core_support import (
    create_nodes,
    expect_state,
    get_remainders,
    list_refusals,
    wait_for_disconnection,
    wait_for_sync,
)
from driver import ProxiedNetwork, run_main, wait_until


def run_scenario(options):
    with ProxiedNetwork(3, options.base_port) as network:
        supplier, _customer = network.nodes[:2]
        create_nodes(network, 1, 0)
        network.open_trustlines([(0, 1), (1, 2), (2, 0)], 500000)
        for index in range(3):
            expect_state(network.post_document(index, (index + 1) % 3, "invoice", "A", 40000), "saved")
        assert wait_until(lambda: network.get_trustline(0, 1)["provisional"] == "400.00", 200), (
            "the loop was not lifted within 200 s"
        )
        for number in ("B", "C"):
            expect_state(network.post_document(0, 1, "invoice", number, 50000), "saved")
        network.blocked_directions |= {(0, 1), (1, 0)}
        network.reset_link(0, 1)
        wait_for_disconnection(network, 0, 1), wait_for_disconnection(network, 1, 0)
        expect_state(network.post_document(0, 1, "dispute", "D-1", invoices=["A"]), "queued")
        time.sleep(5)
        announce = lambda: network.post_document(1, 0, "announcement", "PAY-1", invoices=["C"])
        if not options.control:
            expect_state(announce(), "queued")
        network.blocked_directions.clear()
        assert wait_for_sync(network, 0, 1), "the outboxes are not empty after 90 s"
        if options.control:
            expect_state(announce(), "saved")
        remainders = get_remainders(network, 0, 1)
        print("expected: the hold precedes the set-off, which pays B: A 400.00, B 100.00, C 500.00")
        print("got:", remainders, "refusals", list_refusals(supplier))
        return remainders["A"] != "400.00"


run_main(run_scenario, control=0)
