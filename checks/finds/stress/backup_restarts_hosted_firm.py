# Not in CI: its trigger depends on timing
"""The owner of a hosted firm that uses about 70% of its disk quota downloads a backup. The two temporary copies count against the quota,
so the host stops the firm, which cuts a longer backup off without an answer (O7)."""

import os
import random
import shutil
import time

from driver import Network, log_message, run_main, wait_until
from stress_support import build_invoices, post_documents, start_hosted_network


def run_scenario(options):
    with Network(2, options.base_port) as network:
        firm = start_hosted_network(network)
        network.open_trustlines([(0, 1)])
        # Long numbers and the lower quota only shorten the run.
        assert set(post_documents(network, 1, 0, build_invoices("X" * 180, options.invoice_count))) <= {
            "saved",
            "queued",
        }
        assert (
            network.wait_until_synced(100) and firm.send_request("GET", "/v1/invoices?limit=1", timeout=200)[0] == 200
        )
        network.nodes[1].stop_process()
        shutil.rmtree(network.nodes[1].directory)
        firm.run_host_command("stop", firm.name)
        used_mb = firm.get_firm_state()["disk_mb"]
        max_disk_mb = int(used_mb * (4 if options.control else 1.4))
        with open(os.path.join(firm.directory, "hosting.toml"), "a") as file:
            file.write(f"max_disk_mb = {max_disk_mb}\n")
        firm.run_host_command("start", firm.name)
        log_message(f"the firm uses {used_mb} of {max_disk_mb} MB")
        is_running = lambda: firm.send_request("GET", "/v1/status")[0] == 200
        statuses = []
        for _ in range(6):
            if not wait_until(is_running, 40, 0.5):
                break
            time.sleep(random.uniform(1, 4))
            start = time.monotonic()
            statuses.append(firm.send_request("POST", "/v1/backup", timeout=200)[0])
            log_message(f"backup: HTTP {statuses[-1]} after {time.monotonic() - start:.1f} s")
        has_returned, state = wait_until(is_running, 40, 0.5), firm.get_firm_state()
        leftover_mb = {
            name: os.path.getsize(os.path.join(firm.directory, name)) >> 20
            for name in os.listdir(firm.directory)
            if name.startswith(".")
        }
        print("expected: each backup succeeds or is refused with a cause, and the firm keeps running")
        print(
            f"got: statuses {statuses}, state {state['state']}, failure_count {state['failure_count']}, last_error {state['last_error']!r}, leftover files in MB {leftover_mb}"
        )
        return not has_returned or 0 in statuses or state["failure_count"] > 0


run_main(run_scenario, control=0, invoice_count=500000)
