# Expected failure: bug 11403
"""An old copy of a directory starts while its only holder is off. It lacks the owner's later block, and saves an invoice of the blocked key.
In the control the holder is online."""

import argparse
import shutil

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, edit_config, report_result, run_cli, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        firm, holder, thief = network.nodes
        firm.stop_process()
        edit_config(firm, recovery_holder_count=1)
        firm.start_process()
        network.open_trustlines([(0, 1)])
        wait_for_holders(firm, 1)
        network.open_trustlines([(0, 2)])
        firm.stop_process()
        shutil.copytree(firm.directory, firm.directory + ".copy")
        firm.start_process()
        run_cli(firm, "block", thief.name)
        wait_for_holders(firm, 1)
        thief.stop_process()
        if not options.control:
            holder.stop_process()

        destroy_directory(firm)
        shutil.move(firm.directory + ".copy", firm.directory)
        firm.start_process()
        if options.control:
            assert wait_until(lambda: network.get_trustline(0, 2)["block"], 120)
        thief.start_process()
        network.post_document(2, 0, "invoice", "FALSE", 500000)
        list_numbers = lambda: [item["number"] for item in firm.list_items("/v1/invoices")]
        assert wait_until(lambda: list_numbers() or network.get_trustline(0, 2)["block"], 120)
        return report_result("invoices of the blocked key", [], list_numbers())


run_main(run_scenario, control=0)
