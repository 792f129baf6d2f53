"""A change of the firm's details is answered 200 and is durable, but its audit record is not yet. A kill right after the answer leaves the
change without an author. A key replacement has the same gap."""

import signal
import time

from driver import Network, run_main
from hosting_support import connect_firms, get_node_client


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        node, client = network.nodes[0], get_node_client(network.nodes[0])
        connect_firms(client, get_node_client(network.nodes[1]))
        for change_count in range(1, 11 if options.control else 121):
            time.sleep(1.5)
            name = f"Mill {change_count}"
            client.require_json("PUT", "/v1/profile", {"name": name, "currency": "EUR"})
            if options.control:
                time.sleep(2)
            node.stop_process(signal.SIGKILL)
            node.start_process()
            assert node.get_json("/v1/profile")["name"] == name
            record_count = sum(item["route"] == "PUT /v1/profile" for item in node.list_items("/v1/audit"))
            if record_count < change_count:
                break
        print(f"expected: {change_count} records of PUT /v1/profile\ngot: {record_count}")
        return record_count < change_count


run_main(run_scenario, control=0)
