"""The invited node is killed after the inviter has redeemed its invitation. The inviter withdraws its queued opening (204), but the
invited node's retry queues it again, and that firm's invoice is saved and approved."""

import threading
import time

from clients_support import report_result, require_success
from driver import Network, install_preload, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        install_preload(network)
        network.create_nodes()
        inviter, invited = network.nodes
        invitation = require_success(inviter.send_request("POST", "/v1/invitations", {"accepted_limit": "5000"}))
        if options.control:
            item = {"peer_key": invited.key, "address": invited.address, "granted_limit": "0", "accepted_limit": "5000"}
            require_success(
                invited.send_request(
                    "POST",
                    "/v1/trustlines/batch",
                    {"items": [{**item, "peer_key": inviter.key, "address": inviter.address, "granted_limit": "5000"}]},
                )
            )
            invited.stop_process(9)
            require_success(inviter.send_request("POST", "/v1/trustlines/batch", {"items": [item]}))
        else:
            # Syncs of 1 s at the inviter leave time to kill the invited node before the answer.
            inviter.control[1] = 1_000_000
            threading.Thread(
                target=invited.send_request,
                args=("POST", "/v1/invitations/accept", {"invitation": invitation["invitation"]}),
            ).start()
            time.sleep(0.7)
            invited.stop_process(9)
            inviter.control[1] = 0
        assert wait_until(lambda: any(item["can_force_withdrawal"] for item in inviter.list_items("/v1/outbox")), 20), (
            "the inviter has queued no opening"
        )
        opening = inviter.list_items("/v1/outbox")[0]
        trustline_id = opening["trustline_id"]
        status, body = inviter.send_request(
            "DELETE", f"/v1/trustlines/{trustline_id}/outbox/{opening['id']}?force=true"
        )
        log_message("withdrawal of", opening["kind"], opening["number"], status, body)
        if status >= 400:
            return report_result("the withdrawal is refused", "the withdrawal is refused")
        invited.start_process()
        read_trustline = lambda: inviter.get_json(f"/v1/trustlines/{trustline_id}")
        wait_until(lambda: read_trustline()["open"], 15)
        log_message(
            "invoice:",
            invited.send_request(
                "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "1", "amount": "5000"}
            ),
        )
        time.sleep(1)
        return report_result((False, "0.00"), (read_trustline()["own"]["open"], read_trustline()["balance"]))


run_main(run_scenario, control=0)
