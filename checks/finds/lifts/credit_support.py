"""Helpers that the scripts about a provisionally cancelled credit share."""

from driver import Network
from lifts_support import (
    expect_state,
    get_path,
    install_clocks,
    list_ring_pairs,
    post_invoices,
    set_terms,
    set_time_of_day,
    wait_for_balances,
)


def cancel_credit(network: Network, is_final: bool, delay_hours: int = 0) -> None:
    """Give f1 a credit of 500.00 with its supplier f0, and let a loop cancel it. With is_final, f0 then runs `finalize`."""
    install_clocks(network)
    set_time_of_day(network, 9 * 3600)
    network.create_nodes()
    network.open_trustlines(list_ring_pairs(3), 500000)
    expect_state(set_terms(network, 0, 1, delay_hours=delay_hours))
    expect_state(network.post_document(0, 1, "invoice", "A", 100000))
    expect_state(network.post_document(0, 1, "payment", "TX-1", 100000))
    expect_state(network.post_document(0, 1, "credit_note", "CN-1", 50000, invoice="A"))
    post_invoices(network, [(0, 2), (2, 1)], cents=50000)
    wait_for_balances(network, [(0, 1)])
    if is_final:
        expect_state(network.nodes[0].send_request("POST", get_path(network, 0, 1) + "/finalize"))
