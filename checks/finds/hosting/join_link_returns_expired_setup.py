# Expected failure: bug 10312
"""An invited firm opens its `#join=` link, and chooses no password that day. On day 8 the invitation is still valid, and the link answers 200,
but only with the first set-up link, which has expired. The firm exists, and its owner cannot get in."""

import re
import time

from driver import Network, install_preload, run_main
from hosting_support import PASSWORD, Host


def run_scenario(options):
    with Network(0, options.base_port) as network:
        host = Host(network, "host")
        install_preload(network)
        host.start_process()
        invitation = host.add_firm("mill").require_json("POST", "/v1/invitations", {"granted_limit": "5000"})[
            "invitation"
        ]
        join = lambda: host.get_client("mill").send_request(
            "POST", "/v1/firms", {"invitation": invitation, "name": "Bakery"}
        )
        if not options.control:
            assert join()[0] == 200
        host.control[0] += 8 * 86400
        time.sleep(1)
        join_status, body = join()
        assert join_status == 200, body
        firm_id, setup_token = re.search(r"//([^.]+).*setup=([0-9a-f]+)", body["setup_link"]).groups()
        status, body = host.get_client(firm_id).send_request(
            "POST", "/v1/setup", {"setup_token": setup_token, "name": "Anna", "password": PASSWORD}
        )
        print("expected: the set-up link of a valid invitation sets the password")
        print(f"got: join HTTP {join_status}, set-up HTTP {status} {body.get('error', '')}")
        return status != 200


run_main(run_scenario, control=0)
