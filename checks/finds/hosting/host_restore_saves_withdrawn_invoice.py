"""A hosted firm withdraws a queued invoice, and its three holders on the same host all store that. The host loses its disk and imports its
backups. The restored holders vouch for each other, so the firm resumes without a confirmation and saves the withdrawn invoice."""

import os
import shutil
import time

from driver import Network, run_main, wait_until
from hosting_support import Host, connect_firms, get_node_client, replace_host


def run_scenario(options):
    with Network(1, options.base_port) as network:
        network.create_nodes()
        customer_node, host = network.nodes[0], Host(network, "host")
        host.start_process()
        mill, customer = host.add_firm("mill"), get_node_client(customer_node)
        for firm_id in ("bakery", "dairy", "farm"):
            connect_firms(mill, host.add_firm(firm_id))
        assert wait_until(lambda: len(mill.get_json("/v1/recovery")["holders"]) == 3, 30), (
            "the mill has fewer than 3 holders"
        )
        trustline_id = connect_firms(mill, customer)
        path = f"/v1/trustlines/{trustline_id}"
        customer_node.stop_process()
        assert wait_until(lambda: not mill.get_json(path)["connected"], 30), "the customer is still connected"
        assert (
            mill.require_json(
                "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "TYPO-1", "amount": "50000"}
            )["state"]
            == "queued"
        )
        mill.require_json("POST", "/v1/recovery/store")
        backup_directory = os.path.join(network.directory, "backups")
        host.run_json("backup", "--output-directory", backup_directory)
        mill.require_json("DELETE", f"{path}/outbox/{mill.list_items('/v1/outbox')[0]['id']}")
        holders = mill.require_json("POST", "/v1/recovery/store")["holders"]
        assert [holder["current"] for holder in holders] == [True] * 3, holders

        if options.control:
            # Only the mill loses its directory.
            host.run_json("stop", "mill")
            shutil.rmtree(host.get_firm_path("mill"))
            host.run_json("import", os.path.join(backup_directory, "mill.backup"))
        else:
            host = replace_host(network, host, backup_directory)
        mill = host.get_operator_client("mill")
        customer_node.start_process()
        assert wait_until(lambda: mill.get_json(path)["synced"], 90), "the customer did not sync within 90 s"
        time.sleep(15)
        balance = customer.get_json(path)["balance"]
        print(
            "expected: the customer's balance is 0.00; the invoice stays withdrawn, or waits for the owner's confirmation"
        )
        print(
            f"got: balance {balance}, recovery state {mill.get_json('/v1/recovery')['state']}, "
            f"attention at the mill {[(item['kind'], item.get('peer_name') or item['peer']['peer_name']) for item in mill.list_items('/v1/attention')]}"
        )
        return balance != "0.00"


run_main(run_scenario, control=0)
