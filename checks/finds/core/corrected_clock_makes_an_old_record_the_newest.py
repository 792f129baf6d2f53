"""A supplier's clock was a day ahead, and is corrected. It later queues an invoice of 900.00 for an absent customer, and both other holders confirm it.
After the loss of the ledger, the customer's older record has the highest stamp, so the invoice is neither saved nor listed."""

import signal
import time

from core_support import (
    create_nodes,
    expect_state,
    install_wall_clock_error,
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
        install_wall_clock_error(network)
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)], 500000)
        wait_for_holders(supplier, 3)
        customer.stop_process()
        supplier.control[0] = 0 if options.control else options.error_seconds
        time.sleep(3)
        # The customer's node starts later in the morning, so it gets the last upload under the wrong clock.
        wait_for_holders(supplier, 2)
        customer.start_process()
        time.sleep(1)
        wait_for_holders(supplier, 3)
        time.sleep(2)
        supplier.control[0] = 0
        supplier.stop_process(), supplier.start_process()
        assert network.wait_until_synced(90), "the trustlines did not sync within 90 s"
        customer.stop_process()
        wait_for_disconnection(network, 0, 1)
        expect_state(network.post_document(0, 1, "invoice", "A-1", 90000), "queued")
        time.sleep(options.delay_seconds)
        wait_for_holders(supplier, 2)
        supplier.stop_process(signal.SIGKILL)
        remove_ledger(supplier)
        customer.start_process(), supplier.start_process()
        assert wait_until(lambda: supplier.get_json("/v1/recovery")["state"] == "running", 120), (
            "the restore did not end within 120 s"
        )
        wait_for_sync(network, 0, 1)
        time.sleep(5)
        numbers, refusals, outbox = (
            list_numbers(network, 0, 1),
            list_refusals(supplier),
            supplier.list_items("/v1/outbox"),
        )
        print("expected: A-1 is saved or listed as refused")
        print(
            "got: log",
            numbers,
            "refusals",
            refusals,
            "outbox",
            outbox,
            "attention",
            list_attention_kinds(supplier),
            "recovered_until",
            supplier.get_json("/v1/recovery")["recovered_until"],
        )
        return "A-1" not in numbers and not refusals


run_main(run_scenario, control=0, error_seconds=86400, delay_seconds=10)
