"""The owner stops the node, sets `clearing = false` and `backup_directory` in config.toml, and writes a backup. After `restore`, the first
start replaces both values with those of the last start, and a loop sets the firm's debt off. The control starts once before the backup."""

import argparse
import json
import os
import tomllib

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    edit_config,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (1, 2), (2, 0)])
        firm, backup_path = network.nodes[0], os.path.join(network.directory, "firm.backup")
        phrase = read_phrase(firm)
        wait_for_holders(firm, 2)
        firm.stop_process()
        edit_config(firm, clearing="false", backup_directory=json.dumps(network.directory))
        if options.control:
            firm.start_process()
        run_cli(firm, "backup", backup_path)

        destroy_directory(firm)
        restore_node(firm, phrase, backup_path)
        assert wait_until_running(firm)
        for creditor, debtor in (0, 1), (1, 2), (2, 0):
            assert network.post_document(creditor, debtor, "invoice", "INV-1", 100000)[1]["state"] == "saved"
        wait_until(lambda: network.get_trustline(0, 1)["balance"] != "1000.00", 15)
        with open(os.path.join(firm.directory, "config.toml"), "rb") as file:
            config = tomllib.load(file)
        return report_result(
            "clearing, presence of backup_directory, and debt of f1",
            (False, True, "1000.00"),
            (config["clearing"], "backup_directory" in config, network.get_trustline(0, 1)["balance"]),
        )


run_main(run_scenario, control=0)
