# Not in CI: it takes minutes or gigabytes
"""The holders' 32 MiB for logs fill up during one upload. The trustlines that this upload has not reached then get neither their entries nor
their signed heads, although `recovery --store` reports every holder as current. If both ends then lose data, nothing reports the lost invoices (O2)."""

import glob
import os
import shutil
import signal
import time

from driver import Network, run_main, wait_until
from stress_support import build_invoices, post_documents


def run_scenario(options):
    with Network(3, options.base_port) as network:
        network.create_nodes()
        firm, _holder, customer = network.nodes
        network.open_trustlines([(0, 1)])
        network.open_trustlines([(0, 2)])
        store_record = lambda: firm.send_request("POST", "/v1/recovery/store", timeout=90)[1]["holders"]
        store_record()
        customer.stop_process()
        shutil.copytree(customer.directory, customer.directory + ".old")
        customer.start_process()
        assert network.wait_until_synced(30)
        # Long numbers only shorten the run: about 700,000 ordinary invoices fill the quota too.
        assert set(post_documents(network, 0, 1, build_invoices("X" * 180, 200000))) <= {
            "saved",
            "queued",
        } and network.wait_until_synced(60)
        if options.control:
            store_record()
        assert post_documents(network, 0, 2, build_invoices("INV", 5, "1000.00")) == {"saved": 5}
        holders = store_record()
        assert all(item["current"] and item["log_quota_used"] for item in holders), holders
        time.sleep(options.wait_seconds)

        for node in (firm, customer):
            node.stop_process(signal.SIGKILL)
        for path in glob.glob(os.path.join(firm.directory, "ledger.sqlite*")):
            os.remove(path)
        shutil.rmtree(customer.directory)
        os.rename(customer.directory + ".old", customer.directory)
        firm.start_process()
        customer.start_process()
        assert wait_until(lambda: firm.get_status()["synced_count"] == 2, 150), (
            "the firm has not caught up within 150 s"
        )
        time.sleep(5)
        balance = network.get_trustline(0, 2)["balance"]
        kinds = [[item["kind"] for item in node.list_items("/v1/attention")] for node in (firm, customer)]
        print("expected: a balance of 5000.00, or else the attention item lost_entries")
        print(f"got: balance {balance}, attention at the firm {kinds[0]} and at the customer {kinds[1]}")
        return balance != "5000.00" and "lost_entries" not in kinds[0]


run_main(run_scenario, control=0, wait_seconds=3)
