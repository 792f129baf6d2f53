# Expected failure: bug 7752
"""Known (7752). A third firm fails during a lift. On a one-way trustline between two running firms, the reservation is unlocked,
but an announcement of that debt stays queued until the third firm returns."""

from core_support import create_nodes, expect_state, list_numbers, set_limits
from driver import ProxiedNetwork, map_parallel, run_main, wait_for_initiator, wait_until


def run_scenario(options):
    with ProxiedNetwork(4, options.base_port, 0.1) as network:
        pairs = [(index, (index + 1) % 4) for index in range(4)]
        create_nodes(network)
        network.open_trustlines(pairs, 500000)
        for creditor, debtor in pairs if not options.control else []:
            expect_state(set_limits(network, creditor, debtor, accepted_limit=0), "saved")
        map_parallel(lambda pair: expect_state(network.post_document(*pair, "invoice", "A-1", 100000), "saved"), pairs)
        initiator = wait_for_initiator(network, range(4))
        network.nodes[(initiator + 2) % 4].set_paused(True)
        creditor, debtor = pairs[initiator]
        assert wait_until(lambda: network.get_trustline(debtor, creditor)["unlocked"] == "1000.00", 40), (
            "the first edge was not unlocked within 40 s"
        )
        network.post_document(debtor, creditor, "announcement", "PAY-1", invoices=["A-1"])
        is_saved = wait_until(lambda: "PAY-1" in list_numbers(network, debtor, creditor), 60, 1)
        print("expected: the announcement passes the unlocked reservation (X11)")
        print(
            "got: saved"
            if is_saved
            else f"got: after 60 s the outbox has {[(item['number'], item['reason']) for item in network.nodes[debtor].list_items('/v1/outbox')]}"
        )
        return not is_saved


run_main(run_scenario, control=0)
