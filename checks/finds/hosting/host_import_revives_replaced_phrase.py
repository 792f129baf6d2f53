"""A hosted firm replaces its stolen key after the last `host backup`, and the host loses its disk. After `host import` the partner tells the
node that its key is refused, but the stolen phrase still sets an owner's password at the public address, and reads the invoices."""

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

        host = replace_host(network, host, backup_directory)
        operator = host.get_operator_client("mill")
        list_messages = lambda: [item["message"] for item in operator.list_items("/v1/attention")]
        wait_until(lambda: any("blocked this node's key" in message for message in list_messages()), 5)
        print("attention:", list_messages())
        thief = host.get_client("mill")
        status, session = thief.send_request(
            "POST", "/v1/setup", {"recovery_phrase": stolen_phrase, "name": "Thief", "password": PASSWORD}
        )
        invoices = (
            [item["number"] for item in thief.with_token(session["token"]).list_items("/v1/invoices")]
            if status == 200
            else []
        )
        print(f"the replaced phrase\n  expected: refused\n  got:      status {status}, invoices {invoices}")
        return status == 200


driver.run_main(run_scenario, control=0)
