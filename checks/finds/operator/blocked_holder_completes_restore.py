"""A firm with two partners blocks the stolen key of one, and its other holder stores the block. It then restores an earlier backup while that
holder is off. The blocked key alone is half of the backup's holders, so it ends the restore, and its invoice is saved."""

import argparse
import os

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        firm, stolen, holder = network.nodes
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.open_trustlines([(0, 1), (0, 2)])
        wait_for_holders(firm, 2)
        run_cli(firm, "backup", path)
        stolen.stop_process()
        run_cli(firm, "block", stolen.name)
        wait_for_holders(firm, 1)
        stolen.start_process()
        assert network.post_document(1, 0, "invoice", "STOLEN-1", 900000)[1]["state"] == "queued"

        destroy_directory(firm)
        if not options.control:
            holder.stop_process()
        restore_node(firm, phrase, path)
        wait_until(lambda: firm.list_items("/v1/invoices"), 25)
        print(
            "state:",
            get_recovery(firm)["state"],
            "attention:",
            [item["kind"] for item in firm.list_items("/v1/attention")],
        )
        return report_result(
            "invoices of the blocked key", [], [item["number"] for item in firm.list_items("/v1/invoices")]
        )


run_main(run_scenario, control=0)
