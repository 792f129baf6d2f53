"""With the source bank, a customer with a limit of 1,000.00 prepays 1,500.00. The invoice of 1,500.00 is refused, because "the debt would be
1500.00", although it would be 0.00. In the control the supplier may owe the prepayment, so that it is in the balance."""

import argparse

from core_support import expect_state, set_limits, wait_for_sync
from driver import Network, format_amount, run_main
from over_limit_support import call_api, format_date, get_total_debt, open_one_way_trustline


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        supplier = network.nodes[0]
        open_one_way_trustline(network, 100000)
        if options.control:
            expect_state(set_limits(network, 0, 1, accepted_limit=150000), "saved")
            expect_state(set_limits(network, 1, 0, granted_limit=150000), "saved")
        call_api(supplier, "PUT", "/v1/source", {"source": "bank", "from": format_date(-1)})
        content = f"Booking Date,Counterparty,Reference,Amount\n{format_date(-1)},f1,prepayment,1500.00\n"
        call_api(
            supplier,
            "POST",
            f"/v1/bank-statements?from={format_date(-1)}&posted_through={format_date(-1)}",
            content.encode(),
        )
        assert wait_for_sync(network, 0, 1) and get_total_debt(network) == -150000, "the prepayment was not booked"
        answer = network.post_document(0, 1, "invoice", "A", 150000)
        print("expected: the invoice is saved, and the debt is 0.00")
        print("got:", answer, "debt", format_amount(get_total_debt(network)))
        return answer[1].get("state") != "saved" or get_total_debt(network) != 0


run_main(run_scenario, control=0)
