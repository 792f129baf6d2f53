# Not in CI: it needs release 0.4.0
"""A firm upgrades from 0.4.0, returns to its copy from before the upgrade, blocks a partner's stolen key there, and upgrades again. The record
of the first upgrade then deletes the block, and the thief's invoice is saved. The control has no first upgrade. It needs SINBROOK_OLD."""

import argparse
import os
import shutil
import time

from driver import Network, map_parallel, run_main, wait_until
from operator_support import destroy_directory, get_recovery, report_result, run_cli, upgrade_node, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        firm, holder, thief = network.nodes
        for node in network.nodes:
            node.binary = os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        map_parallel(upgrade_node, [holder, thief])
        firm.stop_process()
        shutil.copytree(firm.directory, firm.directory + ".copy")
        if not options.control:
            upgrade_node(firm)
            wait_for_holders(firm, 2)
        destroy_directory(firm)
        shutil.move(firm.directory + ".copy", firm.directory)
        firm.binary = os.environ["SINBROOK_OLD"]
        firm.start_process()
        time.sleep(2)
        print(run_cli(firm, "block", thief.name, "--note", "Stolen laptop").stdout)
        print(network.post_document(2, 0, "invoice", "FORGED", 900000))
        upgrade_node(firm)
        wait_until(lambda: firm.list_items("/v1/invoices"), 25)
        kinds = [item["kind"] for item in firm.list_items("/v1/attention")]
        print("state:", get_recovery(firm)["state"], "attention:", kinds)
        print({key: value for key, value in network.get_trustline(0, 2).items() if "block" in key or "key" in key})
        numbers = [item["number"] for item in firm.list_items("/v1/invoices")]
        return report_result("invoices of the blocked key", [], numbers)


run_main(run_scenario, control=0)
