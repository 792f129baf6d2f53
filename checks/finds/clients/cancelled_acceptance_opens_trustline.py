"""A firm gives up its waiting acceptance (204) while the inviter's node is paused. The retry that is in progress still sends the
proof afterwards, so the trustline opens and the inviter's invoice is saved and approved."""

import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        inviter, invited = network.nodes
        invitation = require_success(
            inviter.send_request("POST", "/v1/invitations", {"granted_limit": "5000", "peer_address": invited.address})
        )
        inviter.stop_process()
        receipt = require_success(
            invited.send_request("POST", "/v1/invitations/accept", {"invitation": invitation["invitation"]}, 60)
        )
        assert receipt["state"] == "waiting", receipt
        # The inviter starts and is paused before a retry reaches it.
        invited.set_paused(True)
        inviter.start_process()
        inviter.set_paused(True)
        if options.control:
            inviter.stop_process(9)
        invited.set_paused(False)
        time.sleep(3)
        log_message(
            "invited firm lists:",
            [item["state"] for item in invited.list_items("/v1/invitations")],
            "trustlines:",
            invited.list_items("/v1/trustlines"),
        )
        status, body = invited.send_request("DELETE", f"/v1/invitations/{invitation['id']}")
        log_message("DELETE of the acceptance:", status, body)
        if status >= 300:
            return report_result("a refusal of the DELETE, or no trustline", "a refusal of the DELETE, or no trustline")
        time.sleep(1)
        inviter.start_process() if options.control else inviter.set_paused(False)
        trustline_id = receipt["trustline_id"]
        wait_until(lambda: invited.send_request("GET", f"/v1/trustlines/{trustline_id}")[1].get("open"), 10)
        log_message(
            "invoice:",
            inviter.send_request(
                "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "1", "amount": "5000"}
            ),
        )
        time.sleep(1)
        got = [
            {
                "open": item["open"],
                "balance": item["balance"],
                "held": item["own"]["held"],
                "has_consent": bool(item["own"]["consent"]),
            }
            for item in invited.list_items("/v1/trustlines")
            if item["own"]["open"]
        ]
        return report_result([], got)


run_main(run_scenario, control=0)
