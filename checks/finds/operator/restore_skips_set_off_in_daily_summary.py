"""A restored node writes the summary that is due by its backup at once, from the backup's logs, and stores that as its progress. The bills
that were set off earlier on that day are then in no summary, although the holder is online and returns both them and the true progress."""

import argparse
import http.server
import json
import os
import threading
import time

from driver import Node, ProxiedNetwork, advance_clocks, install_preload, map_parallel, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    report_result,
    run_cli,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options: argparse.Namespace) -> bool:
    bills: list[str] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            notification = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            bills.extend(item["number"] for item in notification["items"] if notification["kind"] == "daily_summary")
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with ProxiedNetwork(2, options.base_port, delay=0.05) as network:
        server = http.server.HTTPServer(("127.0.0.1", network.allocate_ports(1)), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        install_preload(network)
        # Each day of the scenario starts at noon UTC.
        advance_clocks(network, (43200 - int(time.time())) % 86400)
        network.create_nodes()
        firm = network.nodes[0]
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.open_trustlines([(0, 1)])
        status, body = firm.send_request(
            "PUT", "/v1/notifications", {"kind": "webhook", "url": f"http://127.0.0.1:{server.server_port}/"}
        )
        assert status == 200, body

        def start_next_day() -> None:
            for node in network.nodes:
                node.stop_process()
            advance_clocks(network, 86400)
            map_parallel(Node.start_process, network.nodes)
            assert wait_until_running(firm), get_recovery(firm)

        time.sleep(1)
        run_cli(firm, "backup", path)
        start_next_day()
        for issuer, number in (1, "BILL-1"), (0, "INV-1"):
            assert network.post_document(issuer, 1 - issuer, "invoice", number, 100000)[1]["state"] == "saved"
        assert wait_until(lambda: network.get_trustline(0, 1)["payables"]["set_off"] == "1000.00", 15)
        wait_for_holders(firm, 1)

        destroy_directory(firm)
        run_cli(
            firm,
            *(["recover", "--partner", network.get_dial_address(0, 1)] if options.control else ["restore", path]),
            phrase=phrase,
        )
        firm.start_process()
        assert wait_until_running(firm), get_recovery(firm)
        start_next_day()
        wait_until(lambda: bills, 5)
        return report_result("the bills in all daily summaries", ["BILL-1"], sorted(set(bills)))


run_main(run_scenario, control=0)
