"""A firm without an open port is reachable through its only partner, which relays. After `recover` it stays in `waiting_for_owner`, although
that holder has answered and `addresses` shows the relayed address. The confirmation then ends its tokens. The control uses `restore`."""

import argparse
import os

from driver import Network, run_main
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    restore_node,
    run_cli,
    run_json,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        (firm, relay), backup_path = network.nodes, os.path.join(network.directory, "firm.backup")
        firm.init_options = ["--no-listen"]
        relay.init_options.append("--relay")
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        phrase, token = read_phrase(firm), run_json(firm, "login", "add", "erp", "--role", "clerk", "--token")["secret"]
        wait_for_holders(firm, 1)
        run_cli(firm, "backup", backup_path)

        destroy_directory(firm)
        if options.control:
            restore_node(firm, phrase, backup_path)
        else:
            recover_node(firm, phrase, relay)
        wait_until_running(firm, 15)
        assert f"@{relay.address}" in run_cli(firm, "addresses").stdout, "the firm has no relayed address"
        state = get_recovery(firm)["state"]
        run_cli(firm, "clearing", "on")
        firm.token = token
        return report_result(
            "state, and HTTP status with the token",
            ("running", 200),
            (state, firm.send_request("GET", "/v1/status")[0]),
        )


run_main(run_scenario, control=0)
