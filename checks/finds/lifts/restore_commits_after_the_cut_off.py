# Expected failure: bug 11704
# Not in CI: its trigger depends on timing
"""A firm is switched off on Friday evening while a restore is reserved. On Monday that lift takes back 1,000.00 whose cut-off passed on
Saturday, and puts the debt over the limit of zero that its creditor has set meanwhile."""

import signal
import time

from driver import ProxiedNetwork, advance_clocks, get_reservation_count, run_main, wait_until
from lifts_support import (
    create_restorable_loop,
    expect_state,
    install_clocks,
    post_invoices,
    set_limits,
    set_time_of_day,
)


def run_scenario(options):
    with ProxiedNetwork(7, options.base_port, 0.1) as network:
        nodes = network.nodes
        install_clocks(network), set_time_of_day(network, 17 * 3600), network.create_nodes()
        detour = create_restorable_loop(network)
        cut_off = network.get_trustline(1, 2)["cut_off"]
        if not options.control:
            post_invoices(network, detour)
            assert wait_until(
                lambda: all(
                    network.get_trustline(*pair)["reserved"] != "0.00" for pair in ((2, 0), (0, 2), (2, 1), (1, 2))
                ),
                150,
                0.005,
            ), "no restore was reserved within 150 s"
        nodes[2].stop_process(signal.SIGKILL)
        time.sleep(10)
        assert network.get_trustline(1, 2)["balance"] == "0.00", (
            "the restore was settled before the firm stopped; repeat the run"
        )
        expect_state(set_limits(network, 1, 2, granted_limit=0), "queued")
        advance_clocks(network, 63 * 3600), nodes[2].start_process()
        assert network.wait_until_synced(60), "the trustlines did not sync within 60 s"
        if options.control:
            post_invoices(network, detour)
        wait_until(lambda: not any(map(get_reservation_count, nodes)), 40), time.sleep(15)
        view = network.get_trustline(1, 2)
        print(
            f"expected: no lift restores the amount after its cut-off at {cut_off} (X8), and the balance stays within the limit (B2)"
        )
        print(
            f"got: balance {view['balance']}, limit {view['receivable_limit']}, log",
            [
                (entry.get("outcome") or entry.get("direction") or entry["kind"], entry["booked_at"][5:16])
                for entry in network.list_entries(1, 2)
            ][-5:],
        )
        return view["balance"] != "0.00"


run_main(run_scenario, control=0)
