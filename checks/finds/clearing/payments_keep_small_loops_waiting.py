# Not in CI: it takes up to 12 minutes
"""After the last invoice of 150 firms, one wholesaler confirms a customer's bank payment every 20 s. Each payment renews the
network's wait for small amounts, so loops of 600.00 beside invoices of 10,000.00 are not cancelled within 10 minutes (B5)."""

import itertools
import random
import time

from clearing_support import compute_optimum, post_invoice, read_debts, wait_for_p5
from driver import Network, log_message, run_main

INVOICE_CENTS, LOOP_CENTS, PAYMENT_CENTS, WHOLESALER = 1_000_000, 60_000, 10_000, 0


def run_scenario(options):
    generator, firms = random.Random(options.seed), range(1, options.firm_count)
    # A firm owes only suppliers with a lower index, so the large invoices form no loop.
    supply_pairs = sorted({(firm, generator.randrange(1, firm)) for firm in firms[1:] for _ in range(2)})
    customer_pairs = [(firm, WHOLESALER) for firm in firms if firm % 2]
    # The loops use trustlines of their own.
    used_pairs, loop_pairs = {frozenset(pair) for pair in supply_pairs}, []
    while len(loop_pairs) < 40:
        loop = generator.sample(firms, 4)
        pairs = list(zip(loop, loop[1:] + loop[:1], strict=False))
        if not any(frozenset(pair) in used_pairs for pair in pairs):
            used_pairs |= set(map(frozenset, pairs))
            loop_pairs += pairs
    with Network(options.firm_count, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines(supply_pairs + customer_pairs + loop_pairs)
        numbers = (f"N{index}" for index in itertools.count())
        large_pairs = supply_pairs + customer_pairs
        generator.shuffle(large_pairs)
        log_message(f"invoicing for {options.trade_seconds} s")
        start_time = time.monotonic()
        for index, pair in enumerate(large_pairs):
            time.sleep(max(0, start_time + options.trade_seconds * index / len(large_pairs) - time.monotonic()))
            post_invoice(network, *pair, INVOICE_CENTS, next(numbers))
        for pair in loop_pairs:
            post_invoice(network, *pair, LOOP_CENTS, next(numbers))
        last_invoice_time = time.monotonic()
        assert network.wait_until_synced(30), "the invoices were not saved within 30 s"
        invoiced_debts = {**dict.fromkeys(large_pairs, INVOICE_CENTS), **dict.fromkeys(loop_pairs, LOOP_CENTS)}
        # The wholesaler owes nothing, so its receivables are on no loop and its payments do not change the optimum.
        sum_debts = lambda debts: sum(cents for (_, creditor), cents in debts.items() if creditor != WHOLESALER)
        debts = read_debts(network)
        optimum = compute_optimum(debts)
        log_message(f"optimum at the last invoice {optimum}, of all invoices {compute_optimum(invoiced_debts)}")
        assert optimum > 0, "no loop is left at the last invoice"
        payers, payment_time = itertools.cycle(customer_pairs), time.monotonic()

        def confirm_payment():
            nonlocal payment_time
            if not options.control and time.monotonic() >= payment_time:
                payment_time += options.payment_interval
                status, body = network.post_document(
                    WHOLESALER, next(payers)[0], "payment", next(numbers), PAYMENT_CENTS
                )
                assert status in (200, 201, 202), f"payment: expected saved or queued, got {status} {body}"

        exit_code = wait_for_p5(
            lambda: sum_debts(debts) - sum_debts(read_debts(network)), optimum, last_invoice_time, 4, confirm_payment
        )
        log_message("state of a loop's trustline:", network.get_trustline(*loop_pairs[0])["clearing"])
        return exit_code


run_main(run_scenario, control=0, seed=1, firm_count=150, trade_seconds=75, payment_interval=20)
