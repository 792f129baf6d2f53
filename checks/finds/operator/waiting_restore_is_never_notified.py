"""A restored node waits for its absent holder, and only queues documents. Its webhook, which nobody has deleted, gets no notification of that.
In the control, the owner confirms the restore, and the webhook gets the next attention item, a block."""

import argparse
import http.server
import os
import threading

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    notifications: list[bytes] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            notifications.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with Network(2, options.base_port) as network:
        server = http.server.HTTPServer(("127.0.0.1", network.allocate_ports(1)), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        (firm, holder), backup_path = network.nodes, os.path.join(network.directory, "firm.backup")
        channel = {"kind": "webhook", "url": f"http://127.0.0.1:{server.server_port}/"}
        assert firm.send_request("PUT", "/v1/notifications", channel)[0] == 200
        phrase = read_phrase(firm)
        wait_for_holders(firm, 1)
        run_cli(firm, "backup", backup_path)

        destroy_directory(firm)
        holder.stop_process()
        notifications.clear()
        restore_node(firm, phrase, backup_path)
        if options.control:
            run_cli(firm, "block", holder.name)
            run_cli(firm, "clearing", "on")
        has_notification = wait_until(lambda: notifications, 75)
        print("state:", get_recovery(firm)["state"])
        return report_result("a notification within 75 s", True, has_notification)


run_main(run_scenario, control=0)
