"""A firm has `clearing = false` in config.toml, and has confirmed `sinbrook clearing off`, which the ledger and its holders store.
It loses config.toml and runs `init` again, as documented. The node deletes the decision, and a loop sets its debt off."""

import argparse
import os

from driver import Network, run_main, wait_until
from operator_support import edit_config, report_result, run_cli, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (1, 2), (2, 0)])
        firm = network.nodes[0]
        if not options.control:
            firm.stop_process()
            edit_config(firm, clearing="false")
            firm.start_process()
        run_cli(firm, "clearing", "off")
        for creditor, debtor in (0, 1), (1, 2), (2, 0):
            assert network.post_document(creditor, debtor, "invoice", "INV-1", 100000)[1]["state"] == "saved"
        wait_for_holders(firm, 2)

        firm.stop_process()
        os.remove(os.path.join(firm.directory, "config.toml"))
        firm.create_directory()
        firm.start_process()
        read_state = lambda: {
            "clearing": firm.get_json("/v1/clearing")["enabled"],
            "owed by f1": network.get_trustline(0, 1)["balance"],
        }
        wait_until(lambda: read_state()["owed by f1"] != "1000.00", 20)
        print("attention:", [item["kind"] for item in firm.list_items("/v1/attention")])
        return report_result("state after `init`", {"clearing": False, "owed by f1": "1000.00"}, read_state())


run_main(run_scenario, control=0)
