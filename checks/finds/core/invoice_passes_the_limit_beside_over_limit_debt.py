"""A customer owes 1,500.00 at a limit of 1,000.00. While its node is off, the supplier enters a payment of 300.00 and a new invoice of 300.00.
Both are saved, so a typed invoice raises the debt from 1,200.00 to 1,500.00. In the control the customer is online, and the invoice is refused."""

import argparse
import time

from core_support import expect_state, get_remainders, wait_for_disconnection, wait_for_sync
from driver import Network, format_amount, run_main
from over_limit_support import get_total_debt, import_opening_balance, open_one_way_trustline


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        open_one_way_trustline(network, 100000)
        import_opening_balance(network, 150000)
        if not options.control:
            network.nodes[1].stop_process()
            wait_for_disconnection(network, 0, 1)
        expect_state(network.post_document(0, 1, "payment", "TX-1", 30000), "saved" if options.control else "queued")
        time.sleep(1)
        answer = network.post_document(0, 1, "invoice", "B", 30000)
        if not options.control:
            network.nodes[1].start_process()
        assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"
        print("expected: invoice B is refused, and the debt is 1200.00")
        print("got:", answer, "invoices", get_remainders(network, 0, 1), "debt", format_amount(get_total_debt(network)))
        return get_total_debt(network) != 120000


run_main(run_scenario, control=0)
