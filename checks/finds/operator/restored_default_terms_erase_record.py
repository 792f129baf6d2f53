"""`default-set-off` on a node that waits for its holders changes one field of the backup's value, and replaces the whole value of the
record. The owner's later delay of 48 hours is lost although the holder returns it."""

import argparse
import os

from driver import Network, run_main
from operator_support import (
    destroy_directory,
    get_recovery,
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
        firm, holder = network.nodes[:2]
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.open_trustlines([(0, 1)])
        wait_for_holders(firm, 1)
        run_cli(firm, "backup", path)
        run_cli(firm, "default-set-off", "--delay-hours", 48)
        wait_for_holders(firm, 1)

        destroy_directory(firm)
        if not options.control:
            holder.stop_process()
        restore_node(firm, phrase, path)
        assert not options.control or wait_until_running(firm)
        run_cli(firm, "default-set-off", "--after-due-date", "on", is_checked=False)
        if not options.control:
            holder.start_process()
        assert wait_until_running(firm), get_recovery(firm)
        terms = firm.get_json("/v1/clearing")["default_set_off"]
        print(terms)
        return report_result("the default delay in hours", 48, terms["delay_hours"])


run_main(run_scenario, control=0)
