"""A loop cancels a customer's credit of 500.00 provisionally. The same credit then pays the supplier's next invoice, which nobody has paid.
After the cut-off the invoice is `paid`, 500.00 are "paid twice", and the customer cannot announce its debt. The control runs `finalize` first."""

import argparse

from credit_support import cancel_credit
from driver import Network, format_amount, parse_amount, run_main, wait_until
from lifts_support import expect_state, set_time_of_day, summarize_invoices


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        cancel_credit(network, bool(options.control))
        expect_state(network.post_document(0, 1, "invoice", "B", 50000))
        set_time_of_day(network, 5)
        assert wait_until(lambda: network.get_trustline(1, 0)["provisional"] == "0.00", 60), "no cut-off within 60 s"
        assert network.wait_until_synced(60), "the trustlines are not synced after 60 s"
        view, invoice = network.get_trustline(1, 0), summarize_invoices(network, 1, 0)["B"]
        paid_twice = parse_amount(view["receivables"]["paid_twice"]) + parse_amount(view["payables"]["paid_twice"])
        answer = network.post_document(1, 0, "announcement", "PAY-1", 50000)
        print("expected: balance -500.00, B is open with 500.00, nothing is paid twice, and the announcement is saved")
        print(
            "got: balance",
            view["balance"],
            "B",
            invoice,
            "paid twice",
            format_amount(paid_twice),
            "announcement",
            answer,
        )
        return invoice["remainder"] != "500.00" or paid_twice > 0 or answer[1].get("state") != "saved"


run_main(run_scenario, control=0)
