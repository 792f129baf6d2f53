# Expected failure: bug 12504
"""A thief of the firm's computer moves a customer's account code to another trustline. After `restore`, `replace-key` and the confirmation,
the node has the thief's code. In the control, the thief changes nothing."""

import argparse

from driver import Network, run_main, wait_until
from operator_support import approve_key, destroy_directory, read_phrase, report_result, run_cli, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        firm, partners = network.nodes[0], network.nodes[1:]
        phrase, backup_path = read_phrase(firm), firm.directory + ".backup"
        run_cli(firm, "account", "f1", "C-1")
        run_cli(firm, "account", "f2", "C-2")
        wait_for_holders(firm, 2)
        run_cli(firm, "backup", backup_path)

        if not options.control:
            run_cli(firm, "account", "f1", "C-3")
            run_cli(firm, "account", "f2", "C-1")
        wait_for_holders(firm, 2)
        destroy_directory(firm)

        run_cli(firm, "restore", backup_path, phrase=phrase)
        run_cli(firm, "replace-key", "--yes")
        firm.start_process()
        assert wait_until(lambda: all("key" in str(node.list_items("/v1/attention")) for node in partners), 120)
        approve_key(firm, partners)
        assert wait_until(lambda: firm.get_status()["synced_count"] == 2, 120)
        run_cli(firm, "clearing", "on")
        codes = [network.get_trustline(0, index)["account_code"] for index in (1, 2)]
        return report_result("account codes of f1 and f2", ["C-1", "C-2"], codes)


run_main(run_scenario, control=0)
