"""The owner runs `restore` and `replace-key`, confirms the restore after two of three partners have approved the key, and adds a token.
The third partner approves later. The node is restored again, and the second confirmation ends the new token. In the control, all approve at once."""

import argparse
import os

from driver import Network, run_main, wait_until
from operator_support import (
    approve_key,
    destroy_directory,
    get_recovery,
    read_phrase,
    report_result,
    run_cli,
    run_json,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(4, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        (firm, *partners), backup_path = network.nodes, os.path.join(network.directory, "firm.backup")
        phrase = read_phrase(firm)
        wait_for_holders(firm, 3)
        run_cli(firm, "backup", backup_path)
        assert network.post_document(0, 2, "invoice", "INV-1", 100)[1]["state"] == "saved"
        wait_for_holders(firm, 3)

        destroy_directory(firm)
        run_cli(firm, "restore", backup_path, phrase=phrase)
        run_cli(firm, "replace-key", "--yes")
        firm.start_process()
        assert wait_until(lambda: all("key" in str(partner.list_items("/v1/attention")) for partner in partners), 30)
        early_count = 3 if options.control else 2
        approve_key(firm, partners[:early_count])
        assert wait_until(lambda: firm.get_status()["synced_count"] == early_count, 60)
        run_cli(firm, "clearing", "on")
        token = run_json(firm, "login", "add", "erp", "--role", "clerk", "--token")["secret"]
        wait_for_holders(firm, early_count)
        assert get_recovery(firm)["state"] == "running"

        approve_key(firm, partners[early_count:])
        assert wait_until(lambda: firm.get_status()["synced_count"] == 3, 60)
        state = get_recovery(firm)["state"]
        run_cli(firm, "clearing", "on")
        firm.token = token
        return report_result(
            "state, and HTTP status with the new token",
            ("running", 200),
            (state, firm.send_request("GET", "/v1/status")[0]),
        )


run_main(run_scenario, control=0)
