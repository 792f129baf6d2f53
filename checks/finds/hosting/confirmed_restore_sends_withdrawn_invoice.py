"""Two of three holders store the withdrawal of a queued invoice. The firm loses its disk, restores a backup while they are off, sees an empty
outbox and confirms. The third holder then returns the invoice from its older record, and the node saves it without waiting for half of them."""

import os
import signal
import time

from driver import Network, run_main, wait_until
from hosting_support import connect_firms, get_node_client, restore_node


def run_scenario(options):
    with Network(5, options.base_port) as network:
        network.create_nodes()
        firm, *current_holders, old_holder, customer_node = network.nodes
        owner, customer = get_node_client(firm), get_node_client(customer_node)
        for holder in (*current_holders, old_holder):
            connect_firms(owner, get_node_client(holder))
        assert wait_until(lambda: len(owner.get_json("/v1/recovery")["holders"]) == 3, 30), (
            "the firm has fewer than 3 holders"
        )
        trustline_id = connect_firms(owner, customer)
        path = f"/v1/trustlines/{trustline_id}"
        phrase, backup_path = (
            owner.require_json("POST", "/v1/recovery/phrase")["recovery_phrase"],
            os.path.join(network.directory, "firm.backup"),
        )
        assert firm.run_command("backup", backup_path).returncode == 0
        customer_node.stop_process()
        assert wait_until(lambda: not owner.get_json(path)["connected"], 30), "the customer is still connected"
        assert (
            owner.require_json(
                "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "TYPO-1", "amount": "50000"}
            )["state"]
            == "queued"
        )
        assert [holder["current"] for holder in owner.require_json("POST", "/v1/recovery/store")["holders"]] == [
            True
        ] * 3
        old_holder.stop_process()
        owner.require_json("DELETE", f"{path}/outbox/{owner.list_items('/v1/outbox')[0]['id']}")
        assert sum(holder["current"] for holder in owner.require_json("POST", "/v1/recovery/store")["holders"]) == 2
        for holder in current_holders:
            holder.stop_process()

        firm.stop_process(signal.SIGKILL)
        owner = restore_node(firm, phrase, "restore", backup_path)
        assert owner.list_items("/v1/outbox") == []
        if not options.control:
            owner.require_json("PUT", "/v1/clearing", {"enabled": True})
        for nodes in ([old_holder, customer_node], current_holders):
            for node in nodes:
                node.start_process()
            time.sleep(35)
        assert wait_until(lambda: owner.get_json(path)["synced"], 60), "the customer did not sync within 60 s"
        balance = customer.get_json(path)["balance"]
        print("expected: the customer's balance is 0.00")
        print(f"got: balance {balance}, attention {[item['kind'] for item in owner.list_items('/v1/attention')]}")
        return balance != "0.00"


run_main(run_scenario, control=0)
