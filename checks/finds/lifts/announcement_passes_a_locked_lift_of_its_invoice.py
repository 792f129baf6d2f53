"""A stalled lift has locked an invoice of 1,000.00, and its supplier sets --delay-hours 48. The customer's announcement of that invoice is then
saved, the lift commits too, and the supplier cannot record the payment."""

import time

from driver import ProxiedNetwork, get_reservation_count, log_message, run_main, wait_until
from lifts_support import (
    expect_state,
    heal_link,
    list_kinds,
    list_ring_pairs,
    lock_middle_edge,
    open_one_way_trustlines,
    post_invoices,
    run_cli,
    set_terms,
    summarize_trustline,
)


def run_scenario(options):
    with ProxiedNetwork(5, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(5)
        network.create_nodes(), open_one_way_trustlines(network, pairs), post_invoices(network, pairs)
        loop = lock_middle_edge(network)
        supplier, customer = loop[2:4]
        if not options.control:
            expect_state(set_terms(network, supplier, customer, delay_hours=48))
        log_message(
            "announcement:",
            network.post_document(customer, supplier, "announcement", "PAY-1", invoices=["A-1"]),
            summarize_trustline(network, customer, supplier),
        )
        heal_link(network, loop[1], supplier), heal_link(network, customer, loop[4])
        assert wait_until(lambda: not any(map(get_reservation_count, nodes)), 90), "a reservation is open after 90 s"
        time.sleep(3)
        kinds, balance = list_kinds(network, supplier, customer), network.get_trustline(supplier, customer)["balance"]
        print(
            "expected: an announcement waits while it needs reserved debt, so the invoice is either announced or set off (L11, X7)"
        )
        print(f"got: log {kinds}, balance {balance}")
        if "hold" in kinds:
            run_cli(nodes[supplier], "confirm-payment", nodes[customer].name, "PAY-1")
        return "hold" in kinds and balance == "0.00"


run_main(run_scenario, control=0)
