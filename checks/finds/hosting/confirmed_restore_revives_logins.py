"""A firm revokes a token and an invitation, loses its disk, restores a backup while its partners are off, and confirms the restore, which
is documented to end all earlier logins and unused invitations. A holder with an older record then returns, and both work again."""

import os
import signal
import time

from driver import Network, run_main, wait_until
from hosting_support import connect_firms, get_node_client, restore_node


def run_scenario(options):
    with Network(4, options.base_port) as network:
        network.create_nodes()
        firm, current_holder, old_holder, stranger = network.nodes
        owner = get_node_client(firm)
        for partner in (current_holder, old_holder):
            connect_firms(owner, get_node_client(partner))
        phrase, backup_path = (
            owner.require_json("POST", "/v1/recovery/phrase")["recovery_phrase"],
            os.path.join(network.directory, "firm.backup"),
        )
        assert firm.run_command("backup", backup_path).returncode == 0
        token = owner.add_token_login("dismissed", "owner").token
        invitation = owner.require_json("POST", "/v1/invitations", {"granted_limit": "5000", "accepted_limit": "5000"})
        assert all(holder["current"] for holder in owner.require_json("POST", "/v1/recovery/store")["holders"])
        old_holder.stop_process()
        owner.require_json("DELETE", "/v1/logins/dismissed")
        owner.require_json("DELETE", f"/v1/invitations/{invitation['id']}")
        current_holder.stop_process()

        firm.stop_process(signal.SIGKILL)
        owner = restore_node(firm, phrase, "restore", backup_path)
        print("the owner repeats the revocation: HTTP", owner.send_request("DELETE", "/v1/logins/dismissed")[0])
        owner.require_json("PUT", "/v1/clearing", {"enabled": True})
        assert owner.get_json("/v1/recovery")["state"] == "running"
        assert owner.with_token(token).send_request("GET", "/v1/status")[0] == 401
        (current_holder if options.control else old_holder).start_process()
        assert wait_until(lambda: owner.get_json("/v1/status")["synced_count"] == 1, 90), (
            "the holder did not sync within 90 s"
        )
        time.sleep(15)
        token_status = owner.with_token(token).send_request("POST", "/v1/recovery/phrase")[0]
        accept_status, body = get_node_client(stranger).send_request(
            "POST", "/v1/invitations/accept", {"invitation": invitation["invitation"]}
        )
        is_accepted = accept_status == 200 and body["state"] == "accepted"
        print("expected: the revoked owner token cannot read the phrase, and the revoked invitation is refused")
        print(
            f"got: POST /v1/recovery/phrase HTTP {token_status}, invitation accepted {is_accepted}, state {owner.get_json('/v1/recovery')['state']}, "
            f"attention {[item['kind'] for item in owner.list_items('/v1/attention')]}"
        )
        return token_status == 200 or is_accepted


run_main(run_scenario, control=0)
