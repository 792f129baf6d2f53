# Expected failure: bug 11404
"""The firm loses its ledger, and its holder returns the record. The audit list no longer has the earlier requests. The control only restarts."""

import argparse
import glob
import os

from driver import Network, run_main
from operator_support import report_result, run_cli, wait_for_holders, wait_until_running


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm = network.nodes[0]
        run_cli(firm, "account", "f1", "C-1")
        wait_for_holders(firm, 1)
        expected = firm.list_items("/v1/audit")
        assert expected, "the audit list is empty"
        firm.stop_process()
        for path in [] if options.control else glob.glob(os.path.join(firm.directory, "ledger.sqlite*")):
            os.remove(path)
        firm.start_process()
        assert wait_until_running(firm, 120)
        got = firm.list_items("/v1/audit")
        return report_result("items that the audit list lacks", [], [item for item in expected if item not in got])


run_main(run_scenario, control=0)
