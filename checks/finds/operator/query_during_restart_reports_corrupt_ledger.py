"""Another program polls ledger.sqlite with a SELECT, which the manual allows, while `PUT /v1/profile` restarts the node. The node exits with
"the ledger is corrupt", and tells its owner to move the intact ledger away. It is a race, so the script restarts for up to --seconds."""

import argparse
import subprocess
import sys
import time

from driver import Network, run_main, wait_until
from operator_support import report_result

QUERY_PROGRAM = """
import sqlite3, sys, time
while True:
    try:
        connection = sqlite3.connect(sys.argv[1], uri=True)
        connection.execute("SELECT count(*) FROM trustlines").fetchall()
        connection.close()
    except sqlite3.Error:
        pass
    time.sleep(0.005)
"""


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, restart_count, deadline = network.nodes[0], 0, time.monotonic() + options.seconds
        # A read-only connection makes no checkpoint when it closes.
        uri = f"file:{firm.directory}/ledger.sqlite?mode={'ro' if options.control else 'rw'}"
        query_process = subprocess.Popen([sys.executable, "-c", QUERY_PROGRAM, uri])
        try:
            while time.monotonic() < deadline and firm.is_online():
                restart_count += 1
                name = f"Name {restart_count}"
                network.post_document(0, 1, "invoice", f"INV-{restart_count}", 100)
                firm.send_request("PUT", "/v1/profile", {"name": name, "currency": "EUR"})
                assert wait_until(
                    lambda: not firm.is_online() or firm.send_request("GET", "/v1/profile")[1].get("name") == name,
                    30,
                    0.01,
                )
        finally:
            query_process.kill()
        print(f"after {restart_count} restarts: {firm.read_log().splitlines()[-1]}")
        return report_result("the node runs", True, firm.is_online())


run_main(run_scenario, control=0, seconds=30)
