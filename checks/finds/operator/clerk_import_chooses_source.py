"""A clerk gets 403 for `PUT /v1/source`, but its first attested complete import changes the firm's source to `books`, after which typed
payments are no longer booked. In the control the owner has chosen `typed`."""

import argparse
import copy
import subprocess

from driver import BINARY, Network, run_main
from operator_support import format_day, report_result, run_cli, write_file


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm = network.nodes[0]
        clerk = copy.copy(firm)
        clerk.token = firm.send_request("POST", "/v1/logins", {"name": "erp", "role": "clerk", "kind": "token"})[1][
            "secret"
        ]
        if options.control:
            run_cli(firm, "source", "typed")
        assert clerk.send_request("PUT", "/v1/source", {"source": "books"})[0] == 403
        text = f"counterparty,number,issue_date,due_date,total,open_amount\nf1,INV-1,{format_day(-5)},{format_day(30)},1000.00,1000.00\n"
        command = [
            BINARY,
            "import",
            write_file(network, "open.csv", text),
            "--complete",
            "--posted-through",
            format_day(-1),
            "--yes",
            "--api-url",
            f"http://127.0.0.1:{firm.port + 1}",
            "--api-token",
            clerk.token,
        ]
        print(subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, check=False).stderr)
        return report_result("the firm's source", "typed", firm.get_json("/v1/source")["source"])


run_main(run_scenario, control=0)
