"""The operator changes the host's port for peers in host.toml. Its firms keep dialing each other at the old address, so every trustline between
them stays down, although the host runs both ends."""

import os

from driver import Network, run_main, wait_until
from hosting_support import Host, connect_firms


def run_scenario(options):
    with Network(0, options.base_port) as network:
        host = Host(network, "host")
        host.start_process()
        trustline_id = connect_firms(host.add_firm("mill"), host.add_firm("bakery"))
        host.stop_process()
        if not options.control:
            settings_path = os.path.join(host.directory, "host.toml")
            with open(settings_path) as file:
                text = file.read().replace(f':{host.port + 1}"', f':{network.allocate_ports(1)}"')
            with open(settings_path, "w") as file:
                file.write(text)
        host.start_process()
        get_trustline = lambda: host.get_operator_client("mill").get_json(f"/v1/trustlines/{trustline_id}")
        is_synced = wait_until(lambda: get_trustline()["synced"], 120, 1)
        print(
            f"expected: the trustline is synced within 120 s\ngot: synced {is_synced}, {get_trustline()['connection']['message']}"
        )
        return not is_synced


run_main(run_scenario, control=0)
