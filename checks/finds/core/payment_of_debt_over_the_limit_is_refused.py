"""An opening export has an invoice of 1,500.00 at a limit of 1,000.00. The customer announces and pays it. The supplier's confirmation
is refused, because the supplier "would owe 500.00". The control has a limit of 2,000.00."""

import argparse

from core_support import expect_state
from driver import Network, format_amount, run_main
from over_limit_support import get_total_debt, import_opening_balance, open_one_way_trustline


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        open_one_way_trustline(network, 200000 if options.control else 100000)
        import_opening_balance(network, 150000)
        assert get_total_debt(network) == 150000, "the export was not booked"
        expect_state(network.post_document(1, 0, "announcement", "PAY-1", invoices=["A"]), "saved")
        answer = network.post_document(0, 1, "payment", "PAY-1", 150000, announcement="PAY-1")
        print("expected: the payment is saved, and the debt is 0.00")
        print("got:", answer, "debt", format_amount(get_total_debt(network)))
        return answer[1].get("state") != "saved" or get_total_debt(network) != 0


run_main(run_scenario, control=0)
