"""A supplier with the source books imports today's export while its customer is off, and then enters a payment, which is answered `queued`.
The payment is not saved, and the paid invoice is set off. In some runs it is not even listed as refused."""

import datetime
import os
import time

from core_support import create_nodes, list_numbers, list_refusals, run_cli, wait_for_disconnection, wait_for_sync
from driver import Network, run_main


def run_scenario(options):
    today = datetime.datetime.now(datetime.UTC).date()
    with Network(2, options.base_port) as network:
        supplier, customer = network.nodes
        create_nodes(network)
        network.open_trustlines([(0, 1)], 500000)
        run_cli(supplier, "source", "books")
        path = os.path.join(network.directory, "open.csv")
        with open(path, "w") as file:
            file.write(
                f"customer,number,issue_date,due_date,total,open_amount\nf1,INV-417,{today - datetime.timedelta(10)},{today + datetime.timedelta(20)},1000.00,1000.00\n"
            )
        if not options.control:
            customer.stop_process()
            wait_for_disconnection(network, 0, 1)
        run_cli(
            supplier,
            "import",
            path,
            "--complete",
            "--side",
            "receivables",
            "--posted-through",
            str(today),
            "--set-offs-through",
            "none",
            "--collected-customers",
            "none",
            "--yes",
        )
        if options.kind == "payment":
            run_cli(
                supplier,
                "confirm-payment",
                "f1",
                "TX-77",
                "--unannounced",
                "--amount",
                "1000.00",
                "--invoice",
                "INV-417",
            )
        else:
            run_cli(supplier, "credit-note", "f1", "TX-77", "1000.00", "--invoice", "INV-417")
        if not options.control:
            customer.start_process()
        assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"
        run_cli(customer, "invoice", "f0", "B-1", "1000.00")
        time.sleep(3)
        is_saved = any("77" in number and "tx" in number.lower() for number in list_numbers(network, 0, 1))
        account, refusals = network.get_trustline(0, 1)["receivables"], list_refusals(supplier)
        print("expected: TX-77 is saved as a pending credit of 1000.00 or listed as refused, and nothing is set off")
        print(
            f"got: saved {is_saved}, refusals {refusals}, pending_credit {account['pending_credit']}, set_off {account['set_off']}"
        )
        return account["set_off"] != "0.00" or not (is_saved or refusals)


run_main(run_scenario, control=0, kind="payment")
