# Not in CI: it takes up to 12 minutes
"""62 honest firms with round trips of 100 ms invoice each other along one loop, without any fault. The nodes take the plan that is still
converging for stalled links, and exclude their own trustlines for doubling times, so nothing is cancelled in 10 minutes (B5, C2)."""

import time

from clearing_support import DelayedNetwork, compute_optimum, count_messages, post_invoice, read_debts, wait_for_p5
from driver import log_message, map_parallel, run_main

SMALL_CENTS, LARGE_CENTS = 10_000, 10_000_000


def run_scenario(options):
    firm_count = options.firm_count
    pairs = [(index, (index + 1) % firm_count) for index in range(firm_count)]
    # The control has the same invoices on links without delay.
    delays = {} if options.control else dict.fromkeys(pairs, options.round_trip_ms / 2000)
    with DelayedNetwork(firm_count, options.base_port, delays) as network:
        network.create_nodes()
        network.open_trustlines(pairs)
        time.sleep(5)
        # Two everyday invoices on all trustlines but one, then a large one on each, from the last creditor back to the first.
        debts = dict.fromkeys(pairs[:-1], 2 * SMALL_CENTS)
        for number in ("small-1", "small-2"):
            map_parallel(lambda pair: post_invoice(network, *pair, SMALL_CENTS, number), pairs[:-1])
        start_time = time.monotonic() + 2
        for step, pair in enumerate(reversed(pairs), 1):
            time.sleep(max(0, start_time + options.trade_seconds * step / firm_count - time.monotonic()))
            cents = LARGE_CENTS + step * LARGE_CENTS // 20
            post_invoice(network, *pair, cents, "large")
            debts[pair] = debts.get(pair, 0) + cents
        last_invoice_time = time.monotonic()
        debts_before = read_debts(network)
        optimum = compute_optimum(debts_before)
        log_message(f"optimum at the last invoice {optimum}, of all invoices {compute_optimum(debts)}")
        # The score counts from the invoiced amounts, so that lifts before the last invoice count in favour of the nodes.
        get_cancelled_amount = lambda: sum(debts.values()) - sum(read_debts(network).values())
        exit_code = wait_for_p5(get_cancelled_amount, compute_optimum(debts), last_invoice_time)
        trustlines = [network.get_trustline(*pair) for pair in pairs]
        log_message("connected:", sum(item["synced"] for item in trustlines), "of", firm_count)
        log_message(
            "out of clearing:",
            [
                (pair, item["clearing"])
                for pair, item in zip(pairs, trustlines, strict=False)
                if item["clearing"]["state"] not in ("in_progress", "no_cycle", "no_debt")
            ],
        )
        log_message("messages:", dict(count_messages(network)))
        return exit_code


run_main(run_scenario, control=0, firm_count=62, round_trip_ms=100, trade_seconds=100)
