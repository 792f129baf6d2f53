# Not in CI: it takes up to 12 minutes
"""An invoice closes a loop of 3 firms and one of 8. One trustline of the short loop is closed, one firm of the long loop has round trips of
400 ms, and nothing fails. The short loop is lifted for good while the plan still converges, so 37.5% of the optimum is cancelled (B5)."""

import time

from clearing_support import DelayedNetwork, compute_optimum, post_invoice, read_debts, wait_for_p5
from driver import log_message, map_parallel, run_main

DEBT_CENTS, SLOW_FIRM = 100_000, 6
SHARED_PAIR, CLOSED_PAIR = (0, 1), (8, 0)
# Each pair is (debtor, creditor): the long loop, the short loop, and a chain of customers that owes firm 2.
OTHER_PAIRS = (
    [(index, (index + 1) % 8) for index in range(1, 8)]
    + [(1, 8), (9, 2)]
    + [(index + 1, index) for index in range(9, 14)]
)


def run_scenario(options):
    pairs = [SHARED_PAIR, CLOSED_PAIR, *OTHER_PAIRS]
    with DelayedNetwork(
        15, options.base_port, {pair: options.round_trip_ms / 2000 for pair in pairs if SLOW_FIRM in pair}
    ) as network:
        network.create_nodes()
        network.open_trustlines(pairs)
        time.sleep(12)
        post_invoice(network, *CLOSED_PAIR, DEBT_CENTS, "1")
        if not options.control:
            status, body = network.nodes[0].send_request(
                "POST", f"/v1/trustlines/{network.trustline_ids[0, 8]}/close", {}
            )
            assert status in (200, 201), f"close: expected 200 or 201, got {status} {body}"
        time.sleep(10)
        map_parallel(lambda pair: post_invoice(network, *pair, DEBT_CENTS, "1"), OTHER_PAIRS)
        time.sleep(options.gap_seconds)
        post_invoice(network, *SHARED_PAIR, DEBT_CENTS, "1")
        debts, idle_times = dict.fromkeys(pairs, DEBT_CENTS), []

        def is_network_idle():
            """Return whether no node has had a timer or a reservation in the last 10 polls."""
            idle_times.append(
                all(
                    status["idle"] and not status["reservation_count"]
                    for status in map_parallel(lambda node: node.get_status(), network.nodes)
                )
            )
            return idle_times[-10:] == [True] * 10

        get_cancelled_amount = lambda: sum(debts.values()) - sum(read_debts(network).values())
        exit_code = wait_for_p5(
            get_cancelled_amount, compute_optimum(debts), time.monotonic(), 2, is_final=is_network_idle
        )
        log_message(
            "remaining debts:", sorted(read_debts(network)), "optimum of those:", compute_optimum(read_debts(network))
        )
        return exit_code


run_main(run_scenario, control=0, round_trip_ms=400, gap_seconds=2.6)
