"""A firm without an open port has two partners, and both return its whole record after `recover`. It waits for its owner, whose confirmation
ends every token, although no holder is unheard. The control has three partners."""

import argparse

from driver import Network, run_main
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    run_json,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options: argparse.Namespace) -> bool:
    partner_count = 3 if options.control else 2
    with Network(1 + partner_count, options.base_port) as network:
        firm = network.nodes[0]
        firm.init_options = ["--no-listen"]
        network.create_nodes()
        network.open_trustlines([(0, index + 1) for index in range(partner_count)])
        phrase, token = read_phrase(firm), run_json(firm, "login", "add", "erp", "--role", "clerk", "--token")["secret"]
        wait_for_holders(firm, partner_count)

        destroy_directory(firm)
        recover_node(firm, phrase, network.nodes[1])
        wait_until_running(firm, 15)
        print("state:", get_recovery(firm)["state"])
        run_cli(firm, "clearing", "on")
        firm.token = token
        return report_result(
            "HTTP status with the token of the login erp", 200, firm.send_request("GET", "/v1/status")[0]
        )


run_main(run_scenario, control=0)
