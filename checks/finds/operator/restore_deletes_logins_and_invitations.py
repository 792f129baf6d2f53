"""After `restore` of a backup, all three holders answer and the node resumes by itself, but every login, named API token and
unused invitation from before the backup is gone, although the holders' record has them."""

import os
import time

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


def run_scenario(options):
    with Network(5, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        firm, newcomer = network.nodes[0], network.nodes[4]
        phrase = read_phrase(firm)
        wait_for_holders(firm, 3)
        erp_token = run_json(firm, "login", "add", "erp", "--role", "clerk", "--token")["secret"]
        run_cli(firm, "login", "add", "Anna", "--role", "owner")
        invitation = run_json(firm, "invite", "--granted-limit", "5000")["invitation"]
        wait_for_holders(firm, 3)
        backup_path = os.path.join(network.directory, "firm.backup")
        run_cli(firm, "backup", backup_path)
        run_cli(firm, "login", "add", "Later", "--role", "clerk")
        assert network.post_document(0, 1, "invoice", "INV-1", 10000)[1]["state"] == "saved"
        wait_for_holders(firm, 3)
        list_logins = lambda: sorted(item["name"] for item in firm.list_items("/v1/logins"))
        expected_logins = list_logins()

        destroy_directory(firm)
        if options.control:
            recover_node(firm, phrase, network.nodes[1])
        else:
            print(restore_node(firm, phrase, backup_path).stdout)
        assert wait_until_running(firm), get_recovery(firm)
        time.sleep(3)
        print(
            "recovery state:",
            get_recovery(firm)["state"],
            "attention:",
            [item["kind"] for item in firm.list_items("/v1/attention")],
        )
        has_failed = report_result("logins", expected_logins, list_logins())
        acceptance = run_cli(newcomer, "accept", invitation, "--yes", is_checked=False)
        print((acceptance.stdout + acceptance.stderr).strip().splitlines()[-1])
        has_failed |= report_result("exit status of accepting the unused invitation", 0, acceptance.returncode)
        firm.token = erp_token
        return has_failed | report_result(
            "HTTP status with the token of the login erp", 200, firm.send_request("GET", "/v1/status")[0]
        )


run_main(run_scenario, control=0)
