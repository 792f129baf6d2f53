"""While a recovered node waits for its holders, a valid named token gets 401, which tells a client that it is revoked, instead of 503."""

import argparse
import copy
import glob
import os

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, read_phrase, report_result, run_cli, run_json, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(4, options.base_port) as network:
        network.create_nodes()
        firm, phrase = network.nodes[0], read_phrase(network.nodes[0])
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        program = copy.copy(firm)
        program.token = run_json(firm, "login", "add", "erp", "--role", "clerk", "--token")["secret"]
        wait_for_holders(firm, 3)
        firm.stop_process()
        if options.control:
            for ledger_path in glob.glob(os.path.join(firm.directory, "ledger.sqlite*")):
                os.remove(ledger_path)
        else:
            destroy_directory(firm)
            run_cli(firm, "recover", "--partner", network.nodes[1].address, phrase=phrase)
        for holder in network.nodes[1:]:
            holder.stop_process()
        firm.start_process()
        status = program.send_request("GET", "/v1/status")[0]
        for holder in network.nodes[1:]:
            holder.start_process()
        assert wait_until(lambda: program.send_request("GET", "/v1/status")[0] == 200, 40), "the token did not return"
        return report_result("the token's status before the holders answer", 503, status)


run_main(run_scenario, control=0)
