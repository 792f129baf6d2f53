"""A loop cancels a customer's only invoice, and the supplier then holds that invoice. The customer's announcement of the whole invoice
finalizes the set-off and is still saved, so the customer is told to transfer 1,000.00 at a balance of zero."""

from core_support import create_nodes, expect_state, run_cli
from driver import Network, run_main, wait_until


def run_scenario(options):
    with Network(3, options.base_port) as network:
        supplier, customer = network.nodes[:2]
        create_nodes(network)
        network.open_trustlines([(0, 1), (1, 2), (2, 0)], 500000)
        for index in range(3):
            expect_state(network.post_document(index, (index + 1) % 3, "invoice", "A-1", 100000), "saved")
        assert wait_until(lambda: network.get_trustline(0, 1)["provisional"] == "1000.00", 200), (
            "the loop was not lifted within 200 s"
        )
        if not options.control:
            body = {"trustline_id": network.trustline_ids[0, 1], "invoices": ["A-1"], "excluded": True}
            answer = (
                supplier.send_request("POST", "/v1/exclusions", body)
                if options.hold == "exclusion"
                else network.post_document(0, 1, "dispute", "D-1", invoices=["A-1"])
            )
            assert answer[0] in (200, 201), answer
        answer = run_cli(customer, "announce-payment", "f0", "PAY-1", "--invoice", "A-1", expected_status=None)
        view = network.get_trustline(1, 0)
        is_announced = any(item["reason"] == "payment" for item in customer.list_items("/v1/holds"))
        print("expected: the announcement is refused, because a set-off has paid the whole debt")
        print(f"got: {answer!r}; balance {view['balance']}, final set-offs {view['payables']['set_off']}")
        return is_announced and view["balance"] == "0.00"


run_main(run_scenario, control=0, hold="dispute")
