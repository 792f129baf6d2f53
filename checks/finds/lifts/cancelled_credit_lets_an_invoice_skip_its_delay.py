"""With a delay of 48 hours, a loop cancels a customer's credit provisionally. The supplier's next invoice is then clearable at once, its
dispute is refused, and a loop cancels its debt. The control runs `finalize` before that invoice."""

import argparse

from credit_support import cancel_credit
from driver import Network, run_main, wait_until
from lifts_support import expect_state, post_invoices


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        cancel_credit(network, bool(options.control), delay_hours=48)
        expect_state(network.post_document(0, 1, "invoice", "B", 50000))
        answer = network.post_document(1, 0, "dispute", "D-1", invoices=["B"])
        clearable = network.get_trustline(0, 1)["receivables"]["clearable"]
        post_invoices(network, [(1, 2), (2, 0)], "C", 50000)
        wait_until(lambda: network.get_trustline(0, 1)["balance"] != "500.00", 15)
        # The loop may restore the credit, which changes the balance. It must not cancel the supplier's invoice.
        view = network.get_trustline(0, 1)
        is_cancelled = float(view["provisional"]) > 0 or view["receivables"]["set_off"] != "0.00"
        print("expected: the dispute is saved, 0.00 are clearable, and nothing of the invoice is cancelled")
        print("got: dispute", answer, "clearable", clearable, "provisional", view["provisional"])
        return answer[1].get("state") != "saved" or clearable != "0.00" or is_cancelled


run_main(run_scenario, control=0)
