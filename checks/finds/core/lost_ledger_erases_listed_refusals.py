"""Known (K4). A queued invoice is refused for its limit while its owner does not look, and the issuer then loses its ledger, with three holders online.
The invoice is neither saved, nor queued, nor listed as refused."""

import signal
import time

from core_support import (
    create_nodes,
    expect_state,
    list_attention_kinds,
    list_numbers,
    list_refusals,
    remove_ledger,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, run_main, wait_until


def run_scenario(options):
    with Network(4, options.base_port) as network:
        supplier, customer = network.nodes[:2]
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)], 50000)
        wait_for_holders(supplier, 3)
        customer.stop_process()
        wait_for_disconnection(network, 0, 1)
        expect_state(network.post_document(0, 1, "invoice", "A-1", 90000), "queued")
        customer.start_process()
        assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"
        time.sleep(3)
        wait_for_holders(supplier, 3)
        supplier.stop_process(signal.SIGKILL)
        if not options.control:
            remove_ledger(supplier)
        supplier.start_process()
        assert wait_until(
            lambda: supplier.get_status()["synced_count"] == 3 and not supplier.get_status()["pending_count"], 90
        ), "no catch-up within 90 s"
        time.sleep(3)
        numbers, refusals = list_numbers(network, 0, 1), list_refusals(supplier)
        print("expected: A-1 is saved or listed as refused")
        print("got: log", numbers, "refusals", refusals, "attention", list_attention_kinds(supplier))
        return "A-1" not in numbers and not refusals


run_main(run_scenario, control=0)
