"""With --after-due-date, a loop cancels the due invoice A-1 provisionally, and the customer disputes it. The cut-off then pays B-1, which is
due in 60 days. No command undoes the loop, so the dispute's answer must name that amount, and the disputed invoice must stay open."""

import datetime
import time

from driver import Network, log_message, run_main, wait_until
from lifts_support import (
    AMOUNT,
    ELAPSED_SECONDS,
    expect_state,
    install_clocks,
    list_ring_pairs,
    open_one_way_trustlines,
    post_invoices,
    set_terms,
    set_time_of_day,
    summarize_invoices,
    wait_for_balances,
)


def run_scenario(options):
    with Network(3, options.base_port) as network:
        pairs = list_ring_pairs(3)
        install_clocks(network), set_time_of_day(network, 12 * 3600)
        network.create_nodes(), open_one_way_trustlines(network, pairs)
        today = datetime.datetime.fromtimestamp(
            time.time() + network.nodes[0].control[ELAPSED_SECONDS], datetime.UTC
        ).date()
        expect_state(set_terms(network, 1, 0, after_due_date=True))
        expect_state(
            network.post_document(
                0, 1, "invoice", "A-1", AMOUNT, issue_date=str(today - datetime.timedelta(30)), due_date=str(today)
            )
        )
        post_invoices(network, pairs[1:]), wait_for_balances(network, pairs)
        expect_state(
            network.post_document(
                0, 1, "invoice", "B-1", AMOUNT, issue_date=str(today), due_date=str(today + datetime.timedelta(60))
            )
        )
        answer = {} if options.control else network.post_document(1, 0, "dispute", "D-1", invoices=["A-1"])[1]
        log_message("dispute:", answer)
        set_time_of_day(network, 60)
        assert wait_until(lambda: network.get_trustline(1, 0)["provisional"] == "0.00", 60), (
            "the cut-off did not pass within 60 s"
        )
        invoices = summarize_invoices(network, 1, 0)
        print("expected: the cut-off pays B-1 instead of A-1 exactly if the answer has said so (L10, L15)")
        print("got:", invoices)
        expected = ["1000.00", "0.00"] if answer.get("set_off_amount") == "1000.00" else ["0.00", "1000.00"]
        return [invoices[number]["remainder"] for number in ("A-1", "B-1")] != expected


run_main(run_scenario, control=0)
