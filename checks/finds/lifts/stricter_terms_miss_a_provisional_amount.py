"""After a loop has cancelled an invoice provisionally, its supplier saves `--after-due-date`, or excludes the invoice as for a factor. No command
undoes the loop, so the answer must name the amount that is set off at the cut-off all the same."""

import datetime
import time

from driver import Network, log_message, run_main
from lifts_support import (
    AMOUNT,
    expect_state,
    install_clocks,
    list_ring_pairs,
    open_one_way_trustlines,
    post_invoices,
    run_cli,
    set_time_of_day,
    summarize_invoices,
    wait_for_balances,
)


def run_scenario(options):
    with Network(3, options.base_port) as network:
        pairs, supplier = list_ring_pairs(3), network.nodes[0]
        install_clocks(network), set_time_of_day(network, 12 * 3600)
        network.create_nodes(), open_one_way_trustlines(network, pairs)
        expect_state(
            network.post_document(
                0, 1, "invoice", "A-1", AMOUNT, due_date=str(datetime.date.today() + datetime.timedelta(60))
            )
        )
        if not options.control:
            post_invoices(network, pairs[1:]), wait_for_balances(network, pairs)
        status, answer = run_cli(
            supplier,
            *(("exclude", "f1", "A-1") if options.change == "exclude" else ("set-off", "f1", "--after-due-date")),
        )
        if options.control:
            post_invoices(network, pairs[1:])
        log_message(summarize_invoices(network, 0, 1))
        time.sleep(15), set_time_of_day(network, 60), time.sleep(5)
        view = network.get_trustline(0, 1)
        print("expected: the invoice is set off exactly if the answer has said so (L15, I10)")
        print(
            f"got: exit status {status}, balance {view['balance']}, final set-offs {view['receivables']['set_off']},",
            summarize_invoices(network, 0, 1),
        )
        expected_amount = "1000.00" if "1000.00 of this debt is set off already" in answer else "0.00"
        return status != 0 or view["receivables"]["set_off"] != expected_amount


run_main(run_scenario, control=0, change="terms")
