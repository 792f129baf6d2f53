"""A firm recovers four days after its loss, with an empty outbox. Two former partners are written off and gone for good. A week later it
queues an invoice and is off for a night, in which one holder loses its ledger. All three holders then answer, but the invoice waits for the
two absent firms until the owner confirms it. In the control the recovery follows the loss at once."""

import argparse
import time
from pathlib import Path

from driver import Network, Node, advance_days, install_preload, map_parallel, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(7, options.base_port) as network:
        firm, first_holder, second_holder, _, customer = network.nodes[:5]
        install_preload(network)
        network.create_nodes()
        phrase = read_phrase(firm)
        network.open_trustlines([(0, 1), (0, 2), (0, 3), (1, 3)])
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4), (0, 5), (0, 6)])
        for node in network.nodes[5:]:
            node.stop_process()
            run_cli(firm, "write-off", node.name)
        wait_for_holders(firm, 3)
        destroy_directory(firm)
        if not options.control:
            advance_days(network, 4)
        recover_node(firm, phrase, first_holder)
        wait_for_holders(firm, 3)
        advance_days(network, 7)

        customer.stop_process()
        assert wait_until(lambda: not network.get_trustline(0, 4)["connected"], 90)
        assert network.post_document(0, 4, "invoice", "LATER", 90000)[1].get("state") == "queued"
        wait_for_holders(firm, 3)
        map_parallel(Node.stop_process, [firm, first_holder, second_holder])
        for path in Path(first_holder.directory).glob("ledger.sqlite*"):
            path.unlink()
        map_parallel(Node.start_process, [first_holder, customer])
        firm.start_process()
        time.sleep(4)
        second_holder.start_process()
        wait_for_holders(firm, 3)
        wait_until(lambda: customer.list_items("/v1/invoices"), 20)
        print("state:", get_recovery(firm)["state"])
        print([item["message"] for item in firm.list_items("/v1/attention") if "unconfirmed" in item["kind"]])
        numbers = [item["number"] for item in customer.list_items("/v1/invoices")]
        return report_result("invoices at the customer while all three holders are current", ["LATER"], numbers)


run_main(run_scenario, control=0)
