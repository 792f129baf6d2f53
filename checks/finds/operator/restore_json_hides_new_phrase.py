"""`restore --json` of a move replaces the key and the recovery phrase, but its output has neither, and nothing asks the owner for the
phrase later. The phrase on paper then recovers nothing."""

import argparse
import os
import shutil

from driver import Network, run_main
from operator_support import get_recovery, read_phrase, report_result, run_cli


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, path = network.nodes[0], os.path.join(network.directory, "firm.export")
        old_phrase = read_phrase(firm)
        firm.stop_process()
        run_cli(firm, "backup", "--move", path)
        shutil.rmtree(firm.directory)
        result = run_cli(firm, "restore", path, *([] if options.control else ["--json"]), phrase=old_phrase)
        firm.start_process()
        needs_phrase, new_phrase = get_recovery(firm)["needs_phrase"], read_phrase(firm)
        assert new_phrase != old_phrase
        is_shown = new_phrase in " ".join((result.stdout + result.stderr).split())
        return report_result("the new phrase is shown or asked for", True, is_shown or needs_phrase)


run_main(run_scenario, control=0)
