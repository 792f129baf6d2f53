"""A partner blocks the firm's stolen key, and the owner replaces it. A backup from before is then restored. The partner connects only to say
that the key is blocked, which counts as its acceptance, and the stolen phrase sets an owner's password. In the control the partner is off.

`--trigger` is `block`, `replace` (the partner has the new key) or `approve` (it has approved that). `--poll 1` tries from before it connects."""

import argparse
import time

from driver import Network, run_main, wait_until
from operator_support import (
    approve_key,
    destroy_directory,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        firm, partner = network.nodes
        network.open_trustlines([(0, 1)])
        stolen_phrase, backup_path = read_phrase(firm), firm.directory + ".backup"
        network.post_document(0, 1, "invoice", "INV-1", 124050)
        wait_for_holders(firm, 1)
        run_cli(firm, "backup", backup_path)
        run_cli(partner, "block", firm.name)
        if options.trigger != "block":
            firm.stop_process()
            run_cli(firm, "replace-key", "--yes")
            firm.start_process()
            time.sleep(3)
        if options.trigger == "approve":
            approve_key(firm, [partner])
            assert network.wait_until_synced(40)
        destroy_directory(firm)
        partner.stop_process()
        restore_node(firm, stolen_phrase, backup_path)
        if not options.control:
            partner.spawn_process()
        time.sleep(0 if options.poll else 6)
        request = {"recovery_phrase": stolen_phrase, "name": "Thief", "password": "correct horse battery staple"}
        is_accepted = wait_until(lambda: firm.send_request("POST", "/v1/setup", request)[0] == 200, 8, 0.002)
        print(network.get_trustline(0, 1)["connection"])
        print([item["message"] for item in firm.list_items("/v1/attention") if "key" in item["message"]])
        return report_result("the stolen phrase has signed in", False, is_accepted)


run_main(run_scenario, control=0, trigger="block", poll=0)
