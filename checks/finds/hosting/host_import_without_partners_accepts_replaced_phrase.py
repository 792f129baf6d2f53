"""A hosted firm replaces its stolen key after the last `host backup`, and the host loses its disk. `host import` follows while the only
partner is off, so nothing tells the node of the replacement, and the stolen phrase sets an owner's password. The control has a later backup."""

import argparse
import os

import driver
from driver import Network, wait_until
from hosting_support import PASSWORD, Host, connect_firms, get_node_client, replace_host


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(1, options.base_port) as network:
        network.create_nodes()
        host, partner = Host(network, "host"), get_node_client(network.nodes[0])
        host.start_process()
        owner, backup_directory = host.add_firm("mill"), os.path.join(network.directory, "backups")
        trustline_id = connect_firms(owner, partner)
        owner.require_json(
            "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "INV-1", "amount": "1240.50"}
        )
        stolen_phrase = owner.require_json("POST", "/v1/recovery/phrase")["recovery_phrase"]
        if not options.control:
            host.run_json("backup", "--output-directory", backup_directory)
        new_key = owner.require_json(
            "POST", "/v1/key/replace", {"replaced_key": owner.get_json("/v1/key")["signing_key"]}
        )["signing_key"]
        partner.require_json("PUT", f"/v1/trustlines/{trustline_id}/signing-key", {"signing_key": new_key})
        assert wait_until(lambda: partner.get_json(f"/v1/trustlines/{trustline_id}")["synced"], 40)
        if options.control:
            host.run_json("backup", "--output-directory", backup_directory)

        network.nodes[0].stop_process()
        host = replace_host(network, host, backup_directory)
        thief = host.get_client("mill")
        request = {"recovery_phrase": stolen_phrase, "name": "Anna", "password": PASSWORD}
        status, _ = thief.send_request("POST", "/v1/setup", request)
        print(f"the replaced phrase\n  expected: refused\n  got:      status {status}")
        return status == 200


driver.run_main(run_scenario, control=0)
