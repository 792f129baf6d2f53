"""On a restored node that waits for its holder, `block` takes the partner's key from the backup and overwrites the record's block of its current key.
When the holder returns, the partner is not blocked, and its stolen key gets an invoice saved."""

import os
import time

from driver import Network, Node, map_parallel, run_main, wait_until
from operator_support import (
    approve_key,
    destroy_directory,
    edit_config,
    get_recovery,
    read_phrase,
    reload_token,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
)


def run_scenario(options):
    with Network(3, options.base_port) as network:
        firm, holder, partner = network.nodes
        map_parallel(Node.create_directory, network.nodes)
        edit_config(firm, recovery_holder_count=1)
        map_parallel(Node.start_process, network.nodes)
        network.open_trustlines([(0, 1)])
        wait_for_holders(firm, 1)
        network.open_trustlines([(0, 2)])
        phrase, backup_path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        run_cli(firm, "backup", backup_path)
        # A move to another computer replaces the key too.
        partner.stop_process()
        run_cli(partner, "replace-key", "--yes")
        reload_token(partner)
        partner.start_process()
        approve_key(partner, [firm])
        assert network.wait_until_synced(60) and wait_until(lambda: network.get_trustline(0, 2)["synced"], 60)
        time.sleep(2)
        run_cli(firm, "block", "f2", "--note", "Stolen laptop")
        wait_for_holders(firm, 1)
        assert network.post_document(2, 0, "invoice", "FORGED-1", 900000)[1]["state"] == "queued"

        destroy_directory(firm)
        holder.stop_process()
        restore_node(firm, phrase, backup_path)
        if not options.control:
            # docs/backup.md: "repeat your later write-offs, blocks and settings".
            print(
                get_recovery(firm)["state"],
                run_cli(firm, "block", "f2", "--note", "Stolen laptop", is_checked=False).stdout,
            )
        holder.start_process()
        assert wait_until(lambda: get_recovery(firm)["state"] == "running", 60)
        wait_until(lambda: firm.list_items("/v1/invoices"), 45)
        got = (
            bool(network.get_trustline(0, 2)["block"]),
            [(item["number"], item["amount"]) for item in firm.list_items("/v1/invoices")],
        )
        return report_result("blocked, and saved invoices", (True, []), got)


run_main(run_scenario, control=0)
