# Not in CI: it needs release 0.5.0
"""After a loss, the owner returns to the copy from before the upgrade from 0.5.0 (SINBROOK_OLD), sets `clearing = false` and starts it.
The record has no edit of config.toml, but its unedited `clearing = true` wins the tie, and a loop is lifted. The control takes the copy after
the upgrade."""

import argparse
import os
import shutil
import time

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    edit_config,
    get_recovery,
    report_result,
    upgrade_node,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        firm, copy_path = network.nodes[0], os.path.join(network.directory, "copy")
        firm.binary = os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1), (1, 2), (2, 0)])
        if options.control:
            upgrade_node(firm)
        wait_for_holders(firm, 2)
        firm.stop_process()
        shutil.copytree(firm.directory, copy_path)
        upgrade_node(firm)
        wait_for_holders(firm, 2)

        destroy_directory(firm)
        shutil.move(copy_path, firm.directory)
        edit_config(firm, clearing="false")
        firm.start_process()
        time.sleep(5)
        assert wait_until_running(firm) and get_recovery(firm)["recovered_until"]
        for creditor, debtor in (0, 1), (1, 2), (2, 0):
            network.post_document(creditor, debtor, "invoice", "INV-1", 100000)
        wait_until(lambda: network.get_trustline(0, 1)["balance"] == "0.00", 15)
        got = firm.get_json("/v1/clearing")["enabled"], network.get_trustline(0, 1)["balance"]
        return report_result("clearing, and debt of f1", (False, "1000.00"), got)


run_main(run_scenario, control=0)
