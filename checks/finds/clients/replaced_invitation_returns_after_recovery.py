"""An accounts file replaces an invitation by one with a lower limit, and the disk is lost right after the answer. Unlike a revocation,
that has not reached the connected holder, so after `recover` the replaced invitation opens a trustline with its old limit."""

import os
import re
import shutil
import subprocess
import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        inviter, holder, invited = network.nodes
        import_limit = lambda limit: require_success(
            inviter.send_request("POST", "/v1/accounts/import", f"account_code,granted_limit\nC-1,{limit}\n".encode())
        )["items"][0]
        phrase = require_success(inviter.send_request("POST", "/v1/recovery/phrase"))["recovery_phrase"]
        text = import_limit(50000)["invitation"]
        invitation_id = inviter.list_items("/v1/invitations")[0]["id"]
        assert wait_until(
            lambda: any(
                item["current"]
                for item in require_success(inviter.send_request("POST", "/v1/recovery/store"))["holders"]
            ),
            30,
        )
        result = (
            require_success(inviter.send_request("DELETE", f"/v1/invitations/{invitation_id}"))
            if options.control
            else import_limit(100)["message"]
        )
        inviter.stop_process(9)
        log_message("answer:", result)
        shutil.rmtree(inviter.directory)
        command = [inviter.binary, "recover", "--partner", holder.address, "--data-directory", inviter.directory]
        recovery = subprocess.run(command, input=phrase + "\n", capture_output=True, text=True, timeout=60, check=False)
        assert recovery.returncode == 0, recovery.stderr
        with open(os.path.join(inviter.directory, "config.toml")) as file:
            inviter.token = re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1]
        inviter.start_process()
        assert wait_until(lambda: inviter.get_json("/v1/recovery")["state"] == "running", 60), "the node did not resume"
        _, body = invited.send_request("POST", "/v1/invitations/accept", {"invitation": text}, 60)
        time.sleep(1)
        log_message(
            "granted limits:",
            {item["peer_name"]: item["own"]["granted_limit"] for item in inviter.list_items("/v1/trustlines")},
        )
        return report_result("invitation_refused", body.get("state") or body["error"]["code"])


run_main(run_scenario, control=0)
