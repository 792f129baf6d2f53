# Expected failure: bug 12202
"""A firm has moved with an export, and a copy of that file is restored later. The copy has no marker, so `restore` takes it for the firm's last
state, and makes a key that cannot read the record of the first restore. The control restores the file with the marker."""

import argparse
import shutil

from driver import Network, run_main
from operator_support import destroy_directory, read_phrase, report_result, run_cli


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm = network.nodes[0]
        phrase, export_path, copy_path = read_phrase(firm), firm.directory + ".export", firm.directory + ".copy"
        firm.stop_process()
        run_cli(firm, "backup", "--move", export_path)
        shutil.copy(export_path, copy_path)
        destroy_directory(firm)
        run_cli(firm, "restore", export_path, phrase=phrase)
        destroy_directory(firm)
        result = run_cli(
            firm, "restore", export_path if options.control else copy_path, phrase=phrase, is_checked=False
        )
        return report_result("the second restore is refused", True, result.returncode != 0)


run_main(run_scenario, control=0)
