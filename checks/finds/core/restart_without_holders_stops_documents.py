# Expected failure: bug 9501
"""Known (9501, K20). A supplier restarts with a queued lower limit while two of its three holders are off.
Although the customer is connected, no invoice of either firm is saved."""

from core_support import create_nodes, expect_state, list_numbers, set_limits, wait_for_disconnection, wait_for_holders
from driver import Network, run_main, wait_until


def run_scenario(options):
    with Network(4, options.base_port) as network:
        supplier, customer, *holders = network.nodes
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)], 500000)
        wait_for_holders(supplier, 3)
        [node.stop_process() for node in (customer, *holders)]
        wait_for_disconnection(network, 0, 1)
        expect_state(set_limits(network, 0, 1, granted_limit=400000), "queued")
        if not options.control:
            supplier.stop_process(), supplier.start_process()
        customer.start_process()
        assert wait_until(lambda: network.get_trustline(0, 1)["synced"], 90), "the trustline did not sync within 90 s"
        network.post_document(0, 1, "invoice", "A-1", 10000), network.post_document(1, 0, "invoice", "B-1", 10000)
        is_saved = wait_until(lambda: {"A-1", "B-1"} <= set(list_numbers(network, 0, 1)), 60, 1)
        print("expected: both invoices are saved")
        print(
            "got: log",
            list_numbers(network, 0, 1),
            "outboxes",
            [
                [(item["kind"], item["reason"]) for item in node.list_items("/v1/outbox")]
                for node in (supplier, customer)
            ],
        )
        return not is_saved


run_main(run_scenario, control=0)
