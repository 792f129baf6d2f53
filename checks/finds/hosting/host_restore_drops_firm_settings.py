"""A host's backups lack each firm's hosting.toml. After `host import`, a firm that the operator had stopped runs again, and invitation links
create firms beyond max_invited_firms, because each invited firm now counts as an added one."""

import os
import re

from driver import Network, run_main
from hosting_support import Host, replace_host


def set_invitation_limit(host):
    path = os.path.join(host.directory, "host.toml")
    with open(path) as file:
        text = re.sub(r"max_invited_firms = \d+", "max_invited_firms = 2", file.read())
    with open(path, "w") as file:
        file.write(text)
    host.stop_process()
    host.start_process()


def create_invited_firm(host, name):
    invitation = host.get_operator_client("mill").require_json("POST", "/v1/invitations", {"granted_limit": "5"})[
        "invitation"
    ]
    return host.get_client("mill").send_request("POST", "/v1/firms", {"invitation": invitation, "name": name})[0]


def run_scenario(options):
    with Network(0, options.base_port) as network:
        host = Host(network, "host")
        set_invitation_limit(host)
        host.add_firm("mill")
        host.add_firm("suspended")
        host.run_json("stop", "suspended")
        assert [create_invited_firm(host, name) for name in ("one", "two", "three")] == [200, 200, 422]
        backup_directory = os.path.join(network.directory, "backups")
        host.run_json("backup", "--output-directory", backup_directory)
        if not options.control:
            host = replace_host(network, host, backup_directory)
        set_invitation_limit(host)
        status, state = create_invited_firm(host, "three"), host.list_firms()["suspended"]["state"]
        print("expected: a third invited firm gets HTTP 422, and the stopped firm is stopped")
        print(f"got: HTTP {status}, {state}")
        return status == 200 or state != "stopped"


run_main(run_scenario, control=0)
