"""A firm recovers from its phrase and moves at once, which is its only way back onto a host: `recover`, `backup --move`, `restore`.
The export has only the locator, and its new key cannot read the record. A `queued` invoice, its trustline and the settings are gone."""

import argparse
import os

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(5, options.base_port) as network:
        network.create_nodes()
        firm, holders, customer = network.nodes[0], network.nodes[1:4], network.nodes[4]
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.export")
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4)])
        customer.stop_process()
        run_cli(firm, "account", "f1", "C-17")
        assert network.post_document(0, 4, "invoice", "INV-1", 500000)[1]["state"] == "queued"
        wait_for_holders(firm, 3)

        destroy_directory(firm)
        run_cli(firm, "recover", "--partner", holders[0].address, phrase=phrase)
        if options.control:
            firm.start_process()
            assert wait_until(lambda: get_recovery(firm)["state"] == "running", 30)
            firm.stop_process()
        if run_cli(firm, "backup", "--move", path, is_checked=False).returncode:
            print("`backup --move` refuses the directory")
            return False
        destroy_directory(firm)
        restore_node(firm, phrase, path)
        signing_key = firm.get_json("/v1/key")["signing_key"]
        for holder in holders:
            assert wait_until(
                lambda: run_cli(holder, "approve-key", firm.name, signing_key, is_checked=False).returncode == 0, 30
            )
        wait_until(lambda: get_recovery(firm)["state"] == "running" and firm.get_status()["synced_count"] == 3, 15)
        got = {
            "outbox": [item["number"] for item in firm.list_items("/v1/outbox")],
            "account code": network.get_trustline(0, 1)["account_code"],
        }
        print("state:", get_recovery(firm)["state"], "refusals:", firm.list_items("/v1/refusals"))
        return report_result("after the move", {"outbox": ["INV-1"], "account code": "C-17"}, got)


run_main(run_scenario, control=0)
