# Not in CI: it takes up to 12 minutes
"""150 firms stop invoicing, and 207 s later three quarters of them restart within 30 s. Firms that return after the resulting idle batch still
hold small amounts, so their partners exclude them as stalled, and new loops of 30.00 wait about 440 s instead of at most about 140 s (C5)."""

import random
import threading
import time

from clearing_support import compute_optimum, post_invoice, read_debts
from driver import Network, format_amount, log_message, map_parallel, run_main

INVOICE_CENTS, LOOP_CENTS, LOOP_COUNT = 1_000_000, 3_000, 30
PROMISED_SECONDS, RESTART_PERIOD_SECONDS = 140, 30


def restart_node(node, delay):
    time.sleep(delay)
    node.stop_process()
    time.sleep(2)
    node.start_process()


def run_scenario(options):
    generator, firms = random.Random(options.seed), range(options.firm_count)
    # A firm owes only suppliers with a lower index, so the large invoices form no loop.
    supply_pairs = sorted({(firm, generator.randrange(firm)) for firm in firms[1:] for _ in range(2)})
    used_pairs, loop_pairs = {frozenset(pair) for pair in supply_pairs}, []
    while len(loop_pairs) < 4 * LOOP_COUNT:
        loop = generator.sample(firms, 4)
        pairs = list(zip(loop, loop[1:] + loop[:1], strict=False))
        if not any(frozenset(pair) in used_pairs for pair in pairs):
            used_pairs |= set(map(frozenset, pairs))
            loop_pairs += pairs
    with Network(options.firm_count, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines(supply_pairs + loop_pairs)
        start_time = time.monotonic()
        for index, pair in enumerate(generator.sample(supply_pairs, len(supply_pairs))):
            time.sleep(max(0, start_time + 5 * index / len(supply_pairs) - time.monotonic()))
            post_invoice(network, *pair, INVOICE_CENTS, "large")
        # The control has the same restarts before any node counts as idle, which takes 200 s.
        time.sleep(20 if options.control else 202)
        nodes = generator.sample(network.nodes, 3 * options.firm_count // 4)
        threads = [
            threading.Thread(target=restart_node, args=(node, RESTART_PERIOD_SECONDS * index / len(nodes)))
            for index, node in enumerate(nodes)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(10)
        assert len(network.get_online_nodes()) == options.firm_count and network.wait_until_synced(60), (
            "the trustlines did not sync within 60 s"
        )
        log_message("all firms are connected again; closing the loops")
        map_parallel(lambda pair: post_invoice(network, *pair, LOOP_CENTS, "small"), loop_pairs)
        last_invoice_time = time.monotonic()
        debts = {**dict.fromkeys(supply_pairs, INVOICE_CENTS), **dict.fromkeys(loop_pairs, LOOP_CENTS)}
        while True:
            remaining_debts, elapsed = read_debts(network), time.monotonic() - last_invoice_time
            # A cycle that is left has not been lifted. The nodes may have chosen other loops than the posted ones.
            remaining_optimum, optimum = compute_optimum(remaining_debts), compute_optimum(debts)
            log_message(
                f"{elapsed:.0f} s: cyclic debt left {format_amount(remaining_optimum)}, cancelled {format_amount(sum(debts.values()) - sum(remaining_debts.values()))} of {format_amount(optimum)}"
            )
            if remaining_optimum == 0 or elapsed >= options.timeout_seconds:
                break
            time.sleep(10)
        print(
            f"expected: nothing of the cyclic debt of {format_amount(optimum)} is left about {PROMISED_SECONDS} s after the last invoice"
        )
        print(f"got:      {format_amount(remaining_optimum)} is left after {elapsed:.0f} s")
        return int(elapsed >= 2 * PROMISED_SECONDS)


run_main(run_scenario, control=0, seed=1, firm_count=150, timeout_seconds=280)
