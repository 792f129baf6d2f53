"""A firm sends out the invitations of its accounts file, corrects its name, and imports the unchanged file again. That repeat
replaces every open invitation, so the ones that it has sent are refused."""

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        inviter, invited = network.nodes
        import_file = lambda: require_success(
            inviter.send_request("POST", "/v1/accounts/import", b"account_code,granted_limit\nC-1,5000\n")
        )["items"][0]
        text = import_file()["invitation"]
        require_success(inviter.send_request("PUT", "/v1/profile", {"name": "Mill Ltd", "currency": "EUR"}))
        assert wait_until(lambda: inviter.send_request("GET", "/v1/profile")[1].get("name") == "Mill Ltd", 30), (
            "the node did not restart"
        )
        if not options.control:
            log_message(
                "repeat:",
                {key: value for key, value in import_file().items() if key in ("result", "is_repeat", "message")},
            )
        _, body = invited.send_request("POST", "/v1/invitations/accept", {"invitation": text}, 60)
        return report_result("accepted", body.get("state") or body["error"]["message"])


run_main(run_scenario, control=0)
