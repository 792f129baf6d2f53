"""Two of three holders store the withdrawal of an invoice. One of them loses its ledger, the other is off, and the supplier returns to an older
directory. The empty holder and the customer make the quorum, and the withdrawn invoice is saved. In the control that holder keeps its ledger."""

import argparse
import signal
import time

from core_support import (
    copy_directory,
    create_nodes,
    expect_state,
    list_attention_kinds,
    list_numbers,
    remove_ledger,
    replace_directory,
    run_cli,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, Node, map_parallel, run_main, wait_until


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(4, options.base_port) as network:
        supplier, first_holder, second_holder, customer = network.nodes
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3), (1, 3)])
        wait_for_holders(supplier, 3)
        customer.stop_process()
        wait_for_disconnection(network, 0, 3)
        expect_state(network.post_document(0, 3, "invoice", "A", 90000), "queued")
        supplier.set_paused(True)
        time.sleep(0.2)
        old_directory = copy_directory(supplier)
        supplier.set_paused(False)
        run_cli(supplier, "withdraw", "f3", "A")
        wait_for_holders(supplier, 2)
        for node in (supplier, first_holder, second_holder):
            node.stop_process(signal.SIGKILL)
        replace_directory(supplier, old_directory)
        if not options.control:
            remove_ledger(first_holder)
        map_parallel(Node.start_process, [first_holder, customer, supplier])
        wait_until(
            lambda: "A" in list_numbers(network, 3, 0) if network.get_trustline(3, 0)["synced"] else False, 20, 0.3
        )
        second_holder.start_process()
        assert wait_for_sync(network, 0, 3), "the outbox is not empty after 90 s"
        print("expected: the withdrawn invoice A is in no log, since a majority of the holders had its withdrawal")
        print("got: log", list_numbers(network, 0, 3), "attention", list_attention_kinds(supplier))
        return "A" in list_numbers(network, 0, 3)


run_main(run_scenario, control=0)
