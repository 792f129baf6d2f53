"""An acceptance expires without ever reaching the inviter. When the inviter later opens its side by key and dials, the invited node
opens its own side with the expired invitation's limits and consent, without any request of its owner."""

import datetime
import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        inviter, invited = network.nodes
        expires_at = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=6)).strftime(
            "%Y-%m-%dT%H:%M:%SZ"
        )
        request = {"granted_limit": "5000", "peer_address": invited.address, "expires_at": expires_at}
        text = require_success(inviter.send_request("POST", "/v1/invitations", request))["invitation"]
        inviter.stop_process()
        if not options.control:
            assert (
                require_success(invited.send_request("POST", "/v1/invitations/accept", {"invitation": text}))["state"]
                == "waiting"
            )
        time.sleep(10)
        inviter.start_process()
        log_message(
            "states:",
            {node.name: [item["state"] for item in node.list_items("/v1/invitations")] for node in network.nodes},
        )
        item = {"peer_key": invited.key, "address": invited.address, "granted_limit": "5000", "accepted_limit": "0"}
        trustline_id = require_success(inviter.send_request("POST", "/v1/trustlines/batch", {"items": [item]}))[
            "items"
        ][0]["trustline_id"]
        wait_until(lambda: inviter.get_json(f"/v1/trustlines/{trustline_id}")["open"], 10)
        log_message(
            "invoice:",
            inviter.send_request(
                "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "1", "amount": "5000"}
            ),
        )
        time.sleep(1)
        got = [
            {"open": item["open"], "balance": item["balance"], "has_consent": bool(item["own"]["consent"])}
            for item in invited.list_items("/v1/trustlines")
            if item["own"]["open"]
        ]
        return report_result([], got)


run_main(run_scenario, control=0)
