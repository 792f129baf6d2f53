"""After a backup, the firm changes its port. It restores the backup on a computer where another program has that port. The node starts on the
backup's port, writes the record's port into config.toml, and exits with 1. In the control, that port is free."""

import argparse
import json
import os
import socket

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, edit_config, read_phrase, report_result, run_cli, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network, socket.socket() as listener:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, backup_path = network.nodes[0], os.path.join(network.directory, "firm.backup")
        phrase, port = read_phrase(firm), network.allocate_ports(1)
        wait_for_holders(firm, 1)
        run_cli(firm, "backup", backup_path)
        firm.stop_process()
        address = json.dumps(f"127.0.0.1:{port}")
        edit_config(firm, listen_address=address, advertised_address=address)
        firm.start_process()
        wait_for_holders(firm, 1)

        destroy_directory(firm)
        if not options.control:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind(("127.0.0.1", port))
            listener.listen()
        run_cli(firm, "restore", backup_path, phrase=phrase)
        firm.spawn_process()
        wait_until(lambda: firm.process.poll() is not None, 10)
        return report_result("exit status of the node", None, firm.process.poll())


run_main(run_scenario, control=0)
