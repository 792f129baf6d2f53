"""A link fails between an invoice's `saved` and its last acknowledgement. The customer's trustline is not `synced` and its list lacks
the invoice, but `stale_trustline_count` is 0."""

import threading
import time

from clients_support import report_result, require_success
from driver import ProxiedNetwork, log_message, run_main, wait_until


def run_scenario(options):
    with ProxiedNetwork(2, options.base_port, 0.5) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        assert network.wait_until_synced(30)
        # The firm with the higher key is the follower, whose acknowledgement follows its answer.
        customer, supplier = sorted((0, 1), key=lambda index: network.nodes[index].key)
        time.sleep(3)
        if not options.control:
            threading.Timer(0.8, network.blocked_directions.add, [(supplier, customer)]).start()
        assert require_success(network.post_document(supplier, customer, "invoice", "1", 100_000))["state"] == "saved"
        wait_until(lambda: not network.get_trustline(customer, supplier)["synced"], 15)
        page = network.nodes[customer].get_json("/v1/invoices")
        log_message("synced:", network.get_trustline(customer, supplier)["synced"], page)
        is_true = bool(page["items"] or page["stale_trustline_count"])
        return report_result(
            "listed, or counted as stale",
            "listed, or counted as stale" if is_true else "not listed, and 0 stale trustlines",
        )


run_main(run_scenario, control=0)
