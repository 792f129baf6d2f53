"""One inverted bit in the stamp of a replaced line of decisions.jsonl undoes `clearing off` at the next start, without any message."""

import argparse
import os

from driver import Network, run_main
from operator_support import get_recovery, report_result, run_cli, wait_for_holders, wait_until_running


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm = network.nodes[0]
        run_cli(firm, "clearing", "on")
        run_cli(firm, "clearing", "off")
        wait_for_holders(firm, 1)
        firm.stop_process()
        if not options.control:
            with open(os.path.join(firm.directory, "decisions.jsonl"), "r+b") as file:
                content = bytearray(file.read())
                # The first digit of the first stamp changes from 1 to 3.
                content[content.index(b'"stamp":') + len(b'"stamp":')] ^= 0x02
                file.seek(0)
                file.write(content)
        firm.start_process()
        assert wait_until_running(firm), get_recovery(firm)
        return report_result("clearing is enabled", False, firm.get_json("/v1/clearing")["enabled"])


run_main(run_scenario, control=0)
