"""A customer pays an announced amount in two transfers, and its supplier (default source) records both bank rows while the customer is off.
The second payment violates a unique key of ledger.sqlite, so the sequencer, here the customer, exits on every connection."""

import datetime
import os

from core_support import count_node_exits, create_nodes, list_refusals, run_cli, wait_for_disconnection, wait_for_sync
from driver import Network, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        supplier, customer = network.nodes
        create_nodes(network, *((0, 1) if options.is_supplier_sequencer else (1, 0)))
        network.open_trustlines([(0, 1)], 500000)
        run_cli(supplier, "invoice", "f1", "INV-417", "1000.00")
        run_cli(customer, "announce-payment", "f0", "PAY-20931", "--invoice", "INV-417")
        # In the control, the second transfer quotes only the invoice.
        references = ["PAY-20931 first part", "INV-417 second part" if options.control else "PAY-20931 second part"]
        path = os.path.join(network.directory, "statement.csv")
        with open(path, "w") as file:
            file.write("booking_date,counterparty,reference,amount\n")
            file.writelines(
                f"{datetime.date.today()},f1,{text},{amount}\n"
                for text, amount in zip(references, ("600.00", "400.00"), strict=False)
            )
        run_cli(supplier, "bank-statement", path, "--yes", expected_status=None)
        transfers = supplier.list_items("/v1/transfers")
        assert len(transfers) == 2, f"expected 2 listed transfers, got {transfers}"
        customer.stop_process()
        wait_for_disconnection(network, 0, 1)
        for transfer in transfers:
            run_cli(supplier, "resolve-transfer", transfer["id"], "record")
        customer.spawn_process()
        exit_counts = count_node_exits(network, timeout=35)
        print("expected: no node exits, and each queued payment is saved or refused")
        print("got: exits", exit_counts)
        if exit_counts:
            return True
        is_synced = wait_for_sync(network, 0, 1)
        print("got: balance", network.get_trustline(0, 1)["balance"], "refusals", list_refusals(supplier))
        return not is_synced


run_main(run_scenario, control=0, is_supplier_sequencer=0)
