"""A link stops delivering. The sequencer's mistyped credit note with `raise_limit` is refused, and must leave no raised limit in its tail. The owner sets
accepted_limit to 0.00, which must hold after the reconnection. In the control the link works."""

import argparse
import time

from core_support import create_nodes, expect_state, set_limits, wait_for_sync
from driver import ProxiedNetwork, run_main


def run_scenario(options: argparse.Namespace) -> bool:
    with ProxiedNetwork(2, options.base_port) as network:
        create_nodes(network, 0, 1)
        network.open_trustlines([(0, 1)], 100000)
        expect_state(set_limits(network, 0, 1, accepted_limit=0), "saved")
        expect_state(network.post_document(0, 1, "invoice", "A", 50000), "saved")
        if not options.control:
            network.blocked_directions |= {(0, 1), (1, 0)}
        body = {
            "trustline_id": network.trustline_ids[0, 1],
            "kind": "credit_note",
            "number": "CN-1",
            "amount": "50500.00",
        }
        status, _ = network.nodes[0].send_request("POST", "/v1/documents?raise_limit=true", body)
        assert status in (202, 409, 422), f"expected the status 202, 409 or 422, got {status}"
        time.sleep(0.5)
        answer = set_limits(network, 0, 1, accepted_limit=0)
        network.blocked_directions.clear()
        time.sleep(1)
        assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"
        limit = network.get_trustline(0, 1)["own"]["accepted_limit"]
        print("expected: accepted_limit 0.00")
        print("got:", answer, "accepted_limit", limit)
        return limit != "0.00"


run_main(run_scenario, control=0)
