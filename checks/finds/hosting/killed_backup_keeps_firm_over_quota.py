"""A hosted firm at 60% of its disk quota is killed while its owner downloads a backup. The temporary files stay, the host refuses to start the
firm because of them, and only that start would delete them, so the firm stays down."""

import os
import signal
import threading
import time

from driver import Network, run_main, wait_until
from hosting_support import Host, connect_firms


def measure_megabytes(path):
    try:
        return sum(entry.stat().st_size for entry in os.scandir(path)) / 2**20
    except FileNotFoundError:
        return 0


def run_scenario(options):
    with Network(0, options.base_port) as network:
        host = Host(network, "host")
        host.start_process()
        mill, bakery = host.add_firm("mill"), host.add_firm("bakery")
        trustline_id, firm_path = connect_firms(mill, bakery, "1000000"), host.get_firm_path("mill")
        for _ in range(20):
            items = [{"trustline_id": trustline_id, "number": os.urandom(95).hex(), "amount": "1"} for _ in range(1000)]
            mill.require_json("POST", "/v1/invoices/batch", {"items": items})
        mill.require_json("POST", "/v1/recovery/store")
        host.run_json("start", "mill")
        time.sleep(3)
        used_mb = host.list_firms()["mill"]["disk_mb"]
        settings_path, quota_mb = os.path.join(firm_path, "hosting.toml"), int(used_mb / 0.6)
        with open(settings_path) as file:
            text = file.read()
        with open(settings_path, "w") as file:
            file.write(f"max_disk_mb = {quota_mb}\n{text}")
        host.run_json("start", "mill")
        mill = host.get_operator_client("mill")
        if not options.control:
            download = threading.Thread(target=mill.send_request, args=("POST", "/v1/backup"))
            download.start()
            wait_until(lambda: measure_megabytes(firm_path) > quota_mb + 1 or not download.is_alive(), 60, 0.001)
        host.stop_process(signal.SIGKILL)
        host.start_process()
        is_running = wait_until(lambda: mill.send_request("GET", "/health")[0] == 200, 70, 1)
        print(f"expected: a firm with {used_mb} of {quota_mb} MB runs again")
        print(
            f"got: running {is_running}, last_error {host.list_firms()['mill']['last_error']!r}, "
            f"temporary files {[name for name in os.listdir(firm_path) if name.startswith('.tmp')]}"
        )
        return not is_running


run_main(run_scenario, control=0)
