"""Known (9502). A supplier restarts with a queued invoice while two of its three holders are off.
A later invoice passes it and takes the limit, so the older one is refused."""

import time

from core_support import (
    create_nodes,
    expect_state,
    list_numbers,
    list_refusals,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, Node, map_parallel, run_main, wait_until


def run_scenario(options):
    with Network(4, options.base_port) as network:
        supplier, customer, *holders = network.nodes
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)], 100000)
        wait_for_holders(supplier, 3)
        [node.stop_process() for node in (customer, *holders)]
        wait_for_disconnection(network, 0, 1)
        expect_state(network.post_document(0, 1, "invoice", "A-1", 70000), "queued")
        if not options.control:
            supplier.stop_process(), supplier.start_process()
        expect_state(network.post_document(0, 1, "invoice", "A-2", 60000), "queued")
        customer.start_process()
        assert wait_until(lambda: network.get_trustline(0, 1)["synced"], 90), "the trustline did not sync within 90 s"
        time.sleep(5)
        map_parallel(Node.start_process, holders)
        assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"
        numbers = list_numbers(network, 0, 1)
        print("expected: A-1 is saved, and A-2 is refused")
        print("got: log", numbers, "refusals", list_refusals(supplier))
        return numbers != ["A-1"]


run_main(run_scenario, control=0)
