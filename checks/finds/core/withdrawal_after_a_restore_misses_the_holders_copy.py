"""An invoice is queued for an absent customer, and the supplier returns to a backup without it. Before the holders answer, a client repeats the
invoice and the owner withdraws it. The holders then return the first submission, which is saved. In the control the holders answer first."""

import argparse
import signal
import time

from core_support import (
    create_nodes,
    expect_state,
    list_attention_kinds,
    list_numbers,
    remove_ledger,
    run_cli,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, Node, map_parallel, run_main, wait_until


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(4, options.base_port) as network:
        supplier, customer, holders = network.nodes[0], network.nodes[3], network.nodes[1:3]
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        wait_for_holders(supplier, 3)
        customer.stop_process()
        wait_for_disconnection(network, 0, 3)
        backup_path = supplier.directory + ".backup"
        run_cli(supplier, "backup", backup_path, "--unencrypted")
        expect_state(network.post_document(0, 3, "invoice", "A", 90000), "queued")
        time.sleep(1.5)
        wait_for_holders(supplier, 2)
        for node in [supplier, *holders]:
            node.stop_process(signal.SIGKILL)
        remove_ledger(supplier)
        run_cli(supplier, "restore", backup_path)
        supplier.start_process()

        def start_holders() -> None:
            map_parallel(Node.start_process, holders)
            assert wait_until(lambda: supplier.get_json("/v1/recovery")["state"] == "running", 60), (
                "the restore did not end within 60 s"
            )

        if options.control:
            start_holders()
        expect_state(network.post_document(0, 3, "invoice", "A", 90000), "queued")
        run_cli(supplier, "withdraw", "f3", "A", "--force")
        if not options.control:
            start_holders()
        customer.start_process()
        assert wait_for_sync(network, 0, 3), "the outbox is not empty after 90 s"
        print("expected: the withdrawn invoice A, which the customer never had, is in no log")
        print("got: log", list_numbers(network, 0, 3), "attention", list_attention_kinds(supplier))
        return "A" in list_numbers(network, 0, 3)


run_main(run_scenario, control=0)
