# Not in CI: its trigger depends on timing
"""A hosted firm uses under half of its disk quota. Each backup that its owner downloads needs two temporary copies in the firm's directory,
which the host counts, so it stops the firm during the download."""

import os
import time

from driver import Network, run_main
from hosting_support import Host, connect_firms


def run_scenario(options):
    with Network(0, options.base_port) as network:
        host = Host(network, "host")
        host.start_process()
        mill, bakery = host.add_firm("mill"), host.add_firm("bakery")
        trustline_id = connect_firms(mill, bakery, "1000000")
        for _ in range(60):
            items = [{"trustline_id": trustline_id, "number": os.urandom(95).hex(), "amount": "1"} for _ in range(1000)]
            mill.require_json("POST", "/v1/invoices/batch", {"items": items})
        mill.require_json("POST", "/v1/recovery/store")
        host.run_json("start", "mill")
        time.sleep(3)
        used_mb = host.list_firms()["mill"]["disk_mb"]
        settings_path, quota_mb = os.path.join(host.get_firm_path("mill"), "hosting.toml"), int(used_mb / 0.45)
        with open(settings_path) as file:
            text = file.read()
        with open(settings_path, "w") as file:
            file.write(f"max_disk_mb = {quota_mb}\n{text}")
        host.run_json("start", "mill")
        # One download of a large ledger outlasts the 5 s between two checks. With this small one, the script repeats it.
        mill, statuses, deadline = host.get_operator_client("mill"), [], time.monotonic() + 120
        while time.monotonic() < deadline and not host.list_firms()["mill"]["failure_count"]:
            statuses.append(
                mill.send_request(*(("GET", "/v1/status") if options.control else ("POST", "/v1/backup")))[0]
            )
            deadline -= 10 * options.control
            time.sleep(options.control * 2)
        firm = host.list_firms()["mill"]
        print(f"expected: a firm with {used_mb} of {quota_mb} MB keeps running")
        print(
            f"got: failure_count {firm['failure_count']}, last_error {firm['last_error']!r}, {len(statuses)} requests, last HTTP {statuses[-3:]}"
        )
        return firm["failure_count"] > 0


run_main(run_scenario, control=0)
