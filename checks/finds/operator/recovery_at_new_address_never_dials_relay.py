"""A firm whose three holders have no open port has a relay, through which they can reach it at any address. After `recover` at a new address
from another partner, the node does not know that relay, and waits for its holders for good."""

import time

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options):
    with Network(6, options.base_port) as network:
        firm, holders, relay, partner = network.nodes[0], network.nodes[1:4], network.nodes[4], network.nodes[5]
        for holder in holders:
            holder.init_options = ["--no-listen"]
        relay.init_options.append("--relay")
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        phrase = read_phrase(firm)
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4), (0, 5)])
        assert wait_until(lambda: relay.address in run_cli(firm, "addresses").stdout, 30)
        time.sleep(5)
        wait_for_holders(firm, 3)

        destroy_directory(firm)
        new_address = f"127.0.0.1:{network.allocate_ports(1)}"
        recover_node(
            firm,
            phrase,
            relay if options.control else partner,
            "--listen-address",
            new_address,
            "--advertised-address",
            new_address,
        )
        wait_until_running(firm, 120)
        print(run_cli(firm, "connections").stdout)
        return report_result(
            "recovery state and synced trustlines after up to 120 s",
            ("running", 5),
            (get_recovery(firm)["state"], firm.get_status()["synced_count"]),
        )


run_main(run_scenario, control=0)
