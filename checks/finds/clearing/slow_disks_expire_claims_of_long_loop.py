# Not in CI: it takes up to 12 minutes
"""30 honest firms, whose disks take 0.8 s for a sync, owe each other 1,000.00 around one loop. Each lift's claim expires before its
reservation arrives, so every lift aborts, honest links are excluded, and the loop is never cancelled (B5, C2, C8)."""

import time

from clearing_support import post_invoice, read_debts, wait_for_p5
from driver import Network, install_preload, log_message, map_parallel, run_main

DEBT_CENTS = 100_000


def run_scenario(options):
    pairs = [(index, (index + 1) % options.firm_count) for index in range(options.firm_count)]
    with Network(options.firm_count, options.base_port) as network:
        install_preload(network)
        network.create_nodes()
        network.open_trustlines(pairs)
        map_parallel(lambda pair: post_invoice(network, *pair, DEBT_CENTS, "1"), pairs[1:])
        time.sleep(10)
        for node in network.nodes:
            node.control[1] = 1000 * (options.control_sync_ms if options.control else options.sync_ms)
        post_invoice(network, *pairs[0], DEBT_CENTS, "1")
        assert network.wait_until_synced(30), "the invoices were not saved within 30 s"
        total_debt = DEBT_CENTS * len(pairs)
        exit_code = wait_for_p5(lambda: total_debt - sum(read_debts(network).values()), total_debt, time.monotonic())
        statistics = map_parallel(lambda node: node.get_status()["statistics"], network.nodes)
        log_message(
            {
                name: sum(item[name] for item in statistics)
                for name in ("started_lift_count", "committed_lift_count", "timeout_count")
            }
        )
        log_message("states:", sorted({network.get_trustline(*pair)["clearing"]["state"] for pair in pairs}))
        return exit_code


run_main(run_scenario, control=0, firm_count=30, sync_ms=800, control_sync_ms=100)
