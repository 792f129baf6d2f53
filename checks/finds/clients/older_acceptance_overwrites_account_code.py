"""A firm accepts one invitation with a wrong account code, and a second one of the same inviter with the right code, while the inviter
is off. The second opens the trustline, and the first, which should only reconnect, then overwrites its code."""

import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        inviter, invited = network.nodes
        create_invitation = lambda limit: require_success(
            inviter.send_request("POST", "/v1/invitations", {"granted_limit": limit, "peer_address": invited.address})
        )
        acceptances = [(create_invitation("5000"), "S-1"), (create_invitation("100"), "S-2")]
        inviter.stop_process()
        for invitation, code in acceptances[options.control :]:
            receipt = require_success(
                invited.send_request(
                    "POST", "/v1/invitations/accept", {"invitation": invitation["invitation"], "account_code": code}
                )
            )
        inviter.start_process()
        assert wait_until(lambda: not invited.list_items("/v1/invitations"), 60), "an acceptance still waits"
        time.sleep(2)
        trustline = invited.get_json(f"/v1/trustlines/{receipt['trustline_id']}")
        log_message("accepted_limit:", trustline["own"]["accepted_limit"])
        return report_result("S-2", trustline["account_code"])


run_main(run_scenario, control=0)
