"""A queued invoice and its credit note wait for the holders, and a later invoice passes them. The issuer crashes before it sees that entry.
Its catch-up takes the credit note for rejected and refuses it as naming an unknown invoice, which is then saved."""

import signal

from core_support import (
    create_nodes,
    expect_state,
    list_numbers,
    list_refusals,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Node, ProxiedNetwork, map_parallel, run_main, wait_until


def run_scenario(options):
    with ProxiedNetwork(4, options.base_port) as network:
        supplier, customer, *holders = network.nodes
        create_nodes(network, 1, 0)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)], 500000)
        wait_for_holders(supplier, 3)
        [node.stop_process() for node in (customer, *holders)]
        wait_for_disconnection(network, 0, 1)
        expect_state(network.post_document(0, 1, "invoice", "A-1", 90000), "queued")
        expect_state(network.post_document(0, 1, "credit_note", "C-1", 30000, invoice="A-1"), "queued")
        supplier.stop_process(), customer.start_process(), supplier.start_process()
        assert wait_until(lambda: network.get_trustline(0, 1)["synced"], 90), "the trustline did not sync within 90 s"
        if not options.control:
            network.blocked_directions.add((1, 0))
        network.post_document(0, 1, "invoice", "A-2", 10000)
        supplier.stop_process(signal.SIGKILL)
        network.reset_link(0, 1), network.blocked_directions.clear()
        map_parallel(Node.start_process, holders)
        supplier.start_process()
        assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"
        numbers = list_numbers(network, 0, 1)
        print("expected: A-1, A-2 and C-1 are saved")
        print(
            "got: log", numbers, "refusals", list_refusals(supplier), "balance", network.get_trustline(0, 1)["balance"]
        )
        return "C-1" not in numbers


run_main(run_scenario, control=0)
