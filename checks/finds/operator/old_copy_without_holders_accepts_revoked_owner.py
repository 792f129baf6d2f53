# Expected failure: bug 11427
"""An old copy of a directory starts while its only holder is off. A token that the owner has revoked since then changes the firm's bank
account. In the control the holder is online."""

import argparse
import shutil

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, get_recovery, report_result, run_cli, run_json, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, holder = network.nodes
        token = run_json(firm, "login", "add", "revoked", "--role", "owner", "--token")["secret"]
        wait_for_holders(firm, 1)
        firm.stop_process()
        shutil.copytree(firm.directory, firm.directory + ".copy")
        firm.start_process()
        run_cli(firm, "login", "revoke", "revoked")
        wait_for_holders(firm, 1)
        if not options.control:
            holder.stop_process()

        destroy_directory(firm)
        shutil.move(firm.directory + ".copy", firm.directory)
        firm.start_process()
        if options.control:
            assert wait_until(lambda: get_recovery(firm)["recovered_until"], 120)
        firm.token = token
        status, body = firm.send_request(
            "PUT", "/v1/bank-details", {"iban": "DE02100500000054540402", "holder": "Thief"}
        )
        assert status in (200, 401, 503), body
        return report_result("the revoked token has changed the account", False, status == 200)


run_main(run_scenario, control=0)
