"""After a move or a `restore`, or once holders.json is deleted, the node never writes that file again while its holders stay the same.
If a firm without an open port then follows the remedy for a damaged ledger (move `ledger.sqlite*` away and start), it dials nobody."""

import argparse
import glob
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
    wait_until_running,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(4, options.base_port) as network:
        firm = network.nodes[0]
        firm.init_options = ["--no-listen"]
        network.create_nodes()
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        assert network.post_document(0, 1, "invoice", "INV-1", 100000)[1]["state"] == "saved"
        wait_for_holders(firm, 3)
        if not options.control:
            run_cli(firm, "backup", path)
            destroy_directory(firm)
            restore_node(firm, phrase, path)
            assert wait_until_running(firm), get_recovery(firm)
            wait_for_holders(firm, 3)

        firm.stop_process()
        print("holders.json exists:", os.path.exists(os.path.join(firm.directory, "holders.json")))
        for ledger_path in glob.glob(os.path.join(firm.directory, "ledger.sqlite*")):
            os.remove(ledger_path)
        firm.start_process()
        expected = {"state": "running", "trustline count": 3, "net position": 100000}
        read_state = lambda: {
            "state": get_recovery(firm)["state"],
            "trustline count": firm.get_status()["trustline_count"],
            "net position": firm.get_net_position(),
        }
        wait_until(lambda: read_state() == expected, 20)
        return report_result("after the loss of the ledger", expected, read_state())


run_main(run_scenario, control=0)
