"""A firm with a mistyped currency opens its side first. The trustline never opens; the firm closes its side and corrects the currency. Both firms' openings and its `reopen` must then open the trustline.
In the control the other firm's opening is the first."""

import argparse
import pathlib
import time

import driver
from driver import Node


def run_scenario(options: argparse.Namespace) -> int:
    with driver.Network(2, options.base_port) as network:
        network.create_nodes()
        # The node with the lower key orders the log, so its opening is the first.
        mistyped, other = sorted(network.nodes, key=lambda node: node.key, reverse=bool(options.control))

        def set_currency(old_code: str, new_code: str) -> None:
            mistyped.stop_process()
            path = pathlib.Path(mistyped.directory, "config.toml")
            path.write_text(path.read_text().replace(f'"{old_code}"', f'"{new_code}"'))
            mistyped.start_process()

        def open_side(node: Node, peer: Node) -> dict[str, object]:
            item = {"peer_key": peer.key, "address": peer.address, "granted_limit": "1000", "accepted_limit": "1000"}
            return node.send_request("POST", "/v1/trustlines/batch", {"items": [item]})[1]["items"][0]

        set_currency("EUR", "USD")
        trustline_id = open_side(mistyped, other)["trustline_id"]
        open_side(other, mistyped)
        time.sleep(2)
        mistyped.send_request("POST", f"/v1/trustlines/{trustline_id}/close")
        set_currency("USD", "EUR")
        assert network.wait_until_synced(30), "the nodes did not connect within 30 s"
        print(open_side(mistyped, other), open_side(other, mistyped))
        mistyped.send_request("POST", f"/v1/trustlines/{trustline_id}/reopen")
        is_open = driver.wait_until(lambda: other.get_json(f"/v1/trustlines/{trustline_id}")["open"], 3)
        print(f"open after both firms have EUR: expected True, got {is_open}")
        return int(not is_open)


driver.run_main(run_scenario, control=0)
