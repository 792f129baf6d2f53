"""A mistyped credit note of 50,000.00 with `--raise-limit` is refused for the other firm's limit.
The issuer's own accepted limit still rises from 0.00 to 50,000.00, and the answer does not say so."""

import time

from core_support import create_nodes, expect_state, run_cli, set_limits
from driver import Network, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        supplier = network.nodes[0]
        create_nodes(network)
        network.open_trustlines([(0, 1)], 500000)
        (
            expect_state(set_limits(network, 0, 1, accepted_limit=0), "saved"),
            expect_state(set_limits(network, 1, 0, granted_limit=0), "saved"),
        )
        run_cli(supplier, "invoice", "f1", "A-1", "500.00")
        answer = run_cli(
            supplier,
            "credit-note",
            "f1",
            "C-1",
            "50500.00",
            *([] if options.control else ["--raise-limit"]),
            expected_status=1,
        )
        time.sleep(1)
        limit = network.get_trustline(0, 1)["own"]["accepted_limit"]
        print("expected: the refused request leaves accepted_limit at 0.00")
        print(f"got: accepted_limit {limit}; the answer was {answer!r}")
        return limit != "0.00"


run_main(run_scenario, control=0)
