"""Two firms are off for the night during a lift, so an edge between two running firms stays locked. The customer's dispute is
saved with 1,000.00 held while the balance is 1,000.00, and in the morning the lift cancels that debt."""

import time

from driver import (
    ProxiedNetwork,
    format_amount,
    get_reservation_count,
    log_message,
    map_parallel,
    parse_amount,
    run_main,
    wait_for_initiator,
    wait_until,
)
from lifts_support import (
    expect_state,
    install_clocks,
    is_sequencer,
    list_kinds,
    list_ring_pairs,
    open_one_way_trustlines,
    post_invoices,
    set_terms,
    set_time_of_day,
    summarize_invoices,
    summarize_trustline,
    wait_for_reservation,
)


def run_scenario(options):
    with ProxiedNetwork(5, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(5)
        install_clocks(network), set_time_of_day(network, 17 * 3600)
        network.create_nodes(), open_one_way_trustlines(network, pairs)
        if options.control:
            map_parallel(lambda pair: expect_state(set_terms(network, *pair, corrections=False)), pairs)
        post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(5))
        _, first, supplier, customer, last = [(initiator + position) % 5 for position in range(5)]
        wait_for_reservation(network, last, customer)
        nodes[first].set_paused(True)
        wait_for_reservation(network, initiator, last) if not is_sequencer(
            network, initiator, last
        ) else wait_for_reservation(network, last, initiator)
        nodes[last].set_paused(True)
        time.sleep(15)
        before = network.get_trustline(supplier, customer)
        assert (before["balance"], before["reserved"]) == ("1000.00", "1000.00"), (
            f"the edge is not locked: {summarize_trustline(network, supplier, customer)}"
        )
        status, answer = network.post_document(customer, supplier, "dispute", "D-1", invoices=["A-1"])
        log_message("dispute:", status, answer, summarize_trustline(network, supplier, customer))
        set_time_of_day(network, 8 * 3600)
        nodes[last].set_paused(False), time.sleep(8), nodes[first].set_paused(False)
        assert wait_until(lambda: not any(map(get_reservation_count, nodes)), 90), "a reservation is open after 90 s"
        time.sleep(3)
        held_amount, after = (
            parse_amount(answer.get("held_amount") or "0.00"),
            network.get_trustline(supplier, customer),
        )
        print(
            f"expected: the {format_amount(held_amount)} that the dispute reports as held stays in the balance (L10, X7)"
        )
        print(
            f"got: balance {after['balance']}, log {list_kinds(network, supplier, customer)}, invoices {summarize_invoices(network, supplier, customer)}"
        )
        return parse_amount(after["balance"]) < held_amount


run_main(run_scenario, control=0)
