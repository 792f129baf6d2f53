"""A client times out on /v1/invitations/accept while the inviter's node is paused, and repeats the request. The repeat is answered
`waiting`, but the first request's failure deletes the acceptance, so the trustline never opens."""

import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        inviter, invited = network.nodes
        request = {
            "invitation": require_success(inviter.send_request("POST", "/v1/invitations", {"granted_limit": "5000"}))[
                "invitation"
            ]
        }
        inviter.set_paused(True)
        # The control waits for the first answer, so that the two requests do not overlap.
        log_message(
            "first request:",
            invited.send_request("POST", "/v1/invitations/accept", request, 60 if options.control else 3),
        )
        status, receipt = invited.send_request("POST", "/v1/invitations/accept", request, 60)
        log_message("repeat:", status, receipt)
        log_message("listed acceptances:", [item["state"] for item in invited.list_items("/v1/invitations")])
        inviter.set_paused(False)
        if status >= 400:
            time.sleep(3)
            return report_result(
                "an error and 0 trustlines", f"an error and {len(invited.list_items('/v1/trustlines'))} trustlines"
            )
        count_open = lambda: sum(item["open"] for item in invited.list_items("/v1/trustlines"))
        wait_until(count_open, options.timeout, 1)
        return report_result(
            "waiting, then 1 open trustline", f"{receipt['state']}, then {count_open()} open trustline"
        )


run_main(run_scenario, control=0, timeout=130)
