"""A loop cancels an invoice of 1,000.00 provisionally, and the customer then disputes it. The answer says that 1,000.00 is held, but the
amount stays out of the balance, the supplier's credit note is refused over a limit of zero, and the cut-off makes the set-off final."""

import time

from driver import Network, format_amount, log_message, parse_amount, run_main
from lifts_support import (
    install_clocks,
    list_ring_pairs,
    open_one_way_trustlines,
    post_invoices,
    run_cli,
    set_time_of_day,
    summarize_invoices,
    summarize_trustline,
    wait_for_balances,
)


def run_scenario(options):
    with Network(3, options.base_port) as network:
        pairs, (supplier, _customer, _) = list_ring_pairs(3), network.nodes
        install_clocks(network), set_time_of_day(network, 12 * 3600)
        network.create_nodes(), open_one_way_trustlines(network, pairs)
        post_invoices(network, pairs[:1] if options.control else pairs)
        if not options.control:
            wait_for_balances(network, pairs)
        status, answer = network.post_document(1, 0, "dispute", "D-1", invoices=["A-1"])
        log_message("dispute:", status, answer)
        if options.control:
            post_invoices(network, pairs[1:])
        time.sleep(20)
        log_message(summarize_trustline(network, 0, 1), summarize_invoices(network, 0, 1))
        set_time_of_day(network, 60), time.sleep(5)
        view = network.get_trustline(0, 1)
        credit_status, _ = run_cli(supplier, "credit-note", "f1", "CN-1", "1000.00", "--invoice", "A-1")
        held_amount = parse_amount(answer.get("held_amount") or "0.00")
        print(
            f"expected: the {format_amount(held_amount)} that the dispute reports as held stays in the balance and is not set off (L10)"
        )
        print(
            f"got: balance {view['balance']}, final set-offs {view['receivables']['set_off']}, on account {view['receivables']['overpayment']}, exit status of the credit note {credit_status}"
        )
        return parse_amount(view["balance"]) < held_amount


run_main(run_scenario, control=0)
