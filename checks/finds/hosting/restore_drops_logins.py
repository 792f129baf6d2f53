"""A firm with three connected holders loses its directory and restores a backup. All holders answer and the node resumes, but every
named login, API token and open invitation that is older than the backup is gone for good, and nothing reports it."""

import os
import signal
import time

from driver import Network, run_main, wait_until
from hosting_support import PASSWORD, connect_firms, get_node_client, restore_node


def run_scenario(options):
    with Network(4, options.base_port) as network:
        network.create_nodes()
        firm, (owner, *partners) = network.nodes[0], map(get_node_client, network.nodes)
        trustline_ids = [connect_firms(owner, partner) for partner in partners]
        erp_token = owner.add_token_login("erp", "clerk").token
        link_secret = owner.require_json("POST", "/v1/logins", {"name": "Anna", "role": "owner"})["secret"]
        owner.with_token(None).require_json(
            "POST", "/v1/setup", {"setup_token": link_secret, "name": "Anna", "password": PASSWORD}
        )
        owner.require_json("POST", "/v1/invitations", {"granted_limit": "5000", "label": "new customer"})
        phrase = owner.require_json("POST", "/v1/recovery/phrase")["recovery_phrase"]
        owner.require_json("POST", "/v1/recovery/store")
        backup_path = os.path.join(network.directory, "firm.backup")
        assert firm.run_command("backup", backup_path).returncode == 0
        assert (
            owner.require_json(
                "POST", "/v1/invoices", {"trustline_id": trustline_ids[0], "number": "1", "amount": "10"}
            )["state"]
            == "saved"
        )
        holders = owner.require_json("POST", "/v1/recovery/store")["holders"]
        assert len(holders) == 3 and all(holder["current"] for holder in holders), holders

        firm.stop_process(signal.SIGKILL)
        # The control gets the firm back from the same holders without the backup.
        recover_arguments = ["recover", "--partner", network.nodes[1].address]
        owner = restore_node(firm, phrase, *(recover_arguments if options.control else ["restore", backup_path]))
        assert wait_until(lambda: owner.get_json("/v1/recovery")["state"] == "running", 60), (
            "the node did not resume within 60 s"
        )
        assert network.wait_until_synced(60), "the trustlines did not sync within 60 s"
        time.sleep(10)
        result = {
            "logins": [item["name"] for item in owner.list_items("/v1/logins")],
            "token_status": owner.with_token(erp_token).send_request("GET", "/v1/status")[0],
            "sign_in_status": owner.with_token(None).send_request(
                "POST", "/v1/session", {"name": "Anna", "password": PASSWORD}
            )[0],
            "open_invitation_count": sum(item["state"] == "open" for item in owner.list_items("/v1/invitations")),
        }
        expected = {"logins": ["Anna", "erp"], "token_status": 200, "sign_in_status": 200, "open_invitation_count": 1}
        print("expected:", expected)
        print("got:     ", result, "attention:", [item["kind"] for item in owner.list_items("/v1/attention")])
        owner.require_json("POST", "/v1/recovery/store")
        firm.stop_process()
        owner = restore_node(firm, phrase, *recover_arguments)
        assert wait_until(lambda: owner.get_json("/v1/recovery")["state"] == "running", 60), (
            "the node did not resume within 60 s"
        )
        print("logins in the holders' record afterwards:", [item["name"] for item in owner.list_items("/v1/logins")])
        return any(result[name] != expected[name] for name in ("logins", "token_status", "sign_in_status"))


run_main(run_scenario, control=0)
