"""A thief queues an invoice. The owner restores, replaces the key and confirms before the only holder approves it. The node must keep
running, and list the invoice as refused instead of sending it (bug 12505)."""

import argparse
import os

from driver import Network, run_main, wait_until
from operator_support import (
    approve_key,
    destroy_directory,
    get_recovery,
    read_phrase,
    report_result,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        (firm, holder, customer), backup_path = network.nodes, os.path.join(network.directory, "firm.backup")
        phrase = read_phrase(firm)
        wait_for_holders(firm, 2)
        run_cli(firm, "backup", backup_path)
        customer.stop_process()
        assert network.post_document(0, 2, "invoice", "FORGED", 100)[1]["state"] == "queued"
        wait_for_holders(firm, 1)

        destroy_directory(firm)
        run_cli(firm, "restore", backup_path, phrase=phrase)
        run_cli(firm, "replace-key", "--yes")
        firm.start_process()
        run_cli(firm, "clearing", "on")
        for synced_count, partner in enumerate([holder, customer], 1):
            if partner is customer:
                customer.start_process()
            assert wait_until(lambda node=partner: "key" in str(node.list_items("/v1/attention")), 30)
            approve_key(firm, [partner])
            assert wait_until(lambda count=synced_count: firm.get_status()["synced_count"] == count, 60)
        wait_until(lambda: firm.list_items("/v1/refusals"), 20)
        actual = get_recovery(firm)["state"], len(firm.list_items("/v1/refusals")), customer.list_items("/v1/invoices")
        return report_result("state, refusal count, and invoices at the customer", ("running", 1, []), actual)


run_main(run_scenario)
