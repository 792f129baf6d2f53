"""A backup has `clearing = false` in config.toml, and the record has a later `clearing = true`. The owner restores it while the holders are off,
and confirms with `clearing off`. When they return, the older edit cancels that decision, and a loop sets the debt off.
In the control, the holders answer before `clearing off`."""

import argparse
import os
import time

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
        (firm, *holders), backup_path = network.nodes, os.path.join(network.directory, "firm.backup")
        phrase = read_phrase(firm)
        for value in "false", "true":
            firm.stop_process()
            edit_config(firm, clearing=value)
            firm.start_process()
            wait_for_holders(firm, 2)
            if value == "false":
                run_cli(firm, "backup", backup_path)

        destroy_directory(firm)
        for holder in [] if options.control else holders:
            holder.stop_process()
        restore_node(firm, phrase, backup_path)
        if options.control:
            assert wait_until_running(firm)
        run_cli(firm, "clearing", "off")
        for holder in [] if options.control else holders:
            holder.start_process()
        assert wait_until_running(firm)
        time.sleep(2)
        for creditor, debtor in (0, 1), (1, 2), (2, 0):
            assert network.post_document(creditor, debtor, "invoice", "INV-1", 100000)[0] in (201, 202)
        wait_until(lambda: network.get_trustline(0, 1)["balance"] == "0.00", 15)
        got = firm.get_json("/v1/clearing")["enabled"], network.get_trustline(0, 1)["balance"]
        return report_result("clearing, and debt of f1", (False, "1000.00"), got)


run_main(run_scenario, control=0)
