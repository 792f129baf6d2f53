# Not in CI: it needs release 0.5.0
"""A directory returns to a copy from before the upgrade from 0.5.0 (SINBROOK_OLD). It has no config-baseline.json, so its old `clearing = true`
prevails over the later `clearing = false` that both holders have. The control takes the copy after the upgrade.

With `--trigger before-upgrade`, the edit precedes the first upgraded start."""

import argparse
import os
import shutil

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    edit_config,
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
        if options.trigger != "before-upgrade":
            upgrade_node(firm)
            firm.stop_process()
        edit_config(firm, clearing="false")
        upgrade_node(firm)
        for creditor, debtor in (0, 1), (1, 2), (2, 0):
            network.post_document(creditor, debtor, "invoice", "INV-1", 100000)
        assert network.wait_until_synced(20)
        wait_for_holders(firm, 2)

        destroy_directory(firm)
        shutil.move(copy_path, firm.directory)
        firm.start_process()
        assert wait_until_running(firm)
        wait_until(lambda: network.get_trustline(1, 0)["balance"] != "-1000.00", 15)
        got = firm.get_json("/v1/clearing")["enabled"], network.get_trustline(0, 1)["balance"]
        return report_result("clearing, and debt of f1", (False, "1000.00"), got)


run_main(run_scenario, control=0, trigger="after-upgrade")
