# Expected failure: bug 11402
"""Known (K2). A supplier withdraws a queued invoice of 900.00 while its only partner is off, and then returns to an earlier copy of its directory.
The withdrawn invoice is saved."""

import signal

from core_support import (
    copy_directory,
    create_nodes,
    expect_state,
    list_attention_kinds,
    list_numbers,
    replace_directory,
    run_cli,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        supplier, customer = network.nodes
        create_nodes(network)
        network.open_trustlines([(0, 1)], 500000)
        wait_for_holders(supplier, 1)
        customer.stop_process()
        wait_for_disconnection(network, 0, 1)
        expect_state(network.post_document(0, 1, "invoice", "A-1", 90000), "queued")
        supplier.set_paused(True)
        path = copy_directory(supplier)
        supplier.set_paused(False)
        run_cli(supplier, "withdraw", "f1", "A-1")
        supplier.stop_process(signal.SIGKILL)
        if not options.control:
            replace_directory(supplier, path)
        supplier.start_process(), customer.start_process()
        wait_for_sync(network, 0, 1, 45)
        numbers = list_numbers(network, 0, 1)
        print("expected: A-1 is in neither log")
        print("got: log", numbers, "attention", list_attention_kinds(supplier))
        return "A-1" in numbers


run_main(run_scenario, control=0)
