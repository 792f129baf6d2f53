"""A queued invoice exceeds the limit when its customer returns, while two of the supplier's three holders are off. Both firms raise the limit,
and the supplier issues the invoice again. It is answered `queued`, is never sent, and is later refused for a limit that had been raised.
In the control the holders stay online."""

import argparse
import time

from core_support import (
    create_nodes,
    expect_state,
    list_attention_kinds,
    list_numbers,
    list_refusals,
    set_limits,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, Node, map_parallel, run_main, wait_until


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(5, options.base_port) as network:
        supplier, customer = network.nodes[0], network.nodes[4]
        absent_holders = [] if options.control else network.nodes[1:3]
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)], 100000)
        wait_for_holders(supplier, 3)
        network.open_trustlines([(0, 4)], 100000)
        for node in [customer, *absent_holders]:
            node.stop_process()
        wait_for_disconnection(network, 0, 4)
        expect_state(network.post_document(0, 4, "invoice", "A", 150000), "queued")
        customer.start_process()
        assert wait_until(lambda: network.get_trustline(0, 4)["synced"], 60), "the trustline is not synced after 60 s"
        time.sleep(2)
        print("before the raise: refusals", list_refusals(supplier), "attention", list_attention_kinds(supplier))
        expect_state(set_limits(network, 0, 4, granted_limit=500000), "saved")
        expect_state(set_limits(network, 4, 0, accepted_limit=500000), "saved")
        answer = network.post_document(0, 4, "invoice", "A", 150000)
        map_parallel(Node.start_process, absent_holders)
        assert wait_for_sync(network, 0, 4), "the outbox is not empty after 90 s"
        print("expected: A is saved, since it was issued at a debt of 0.00 and a limit of 5000.00")
        print("got:", answer, "log", list_numbers(network, 0, 4), "refusals", list_refusals(supplier))
        return "A" not in list_numbers(network, 0, 4)


run_main(run_scenario, control=0)
