"""The owner deletes a webhook after the last backup. After `restore` the node reports to it again while it waits for its holder.
The node cannot know of the deletion yet, so it may report that it waits, but no other item and no partner."""

import argparse
import http.server
import json
import os
import threading

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, read_phrase, report_result, restore_node, run_cli, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    notifications: list[dict] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            notifications.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with Network(2, options.base_port) as network:
        server = http.server.HTTPServer(("127.0.0.1", network.allocate_ports(1)), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        network.create_nodes()
        firm, holder = network.nodes
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.open_trustlines([(0, 1)])
        status, body = firm.send_request(
            "PUT", "/v1/notifications", {"kind": "webhook", "url": f"http://127.0.0.1:{server.server_port}/"}
        )
        assert status == 200, body
        wait_for_holders(firm, 1)
        if not options.control:
            run_cli(firm, "backup", path)
        assert firm.send_request("DELETE", "/v1/notifications/webhook")[0] == 204
        wait_for_holders(firm, 1)
        if options.control:
            run_cli(firm, "backup", path)

        destroy_directory(firm)
        holder.stop_process()
        notifications.clear()
        restore_node(firm, phrase, path)
        wait_until(lambda: len(notifications) > 1, 12)
        items = [item for notification in notifications for item in notification["items"]]
        values = [{key: value for key, value in item.items() if value and key != "message"} for item in items]
        expected = [] if options.control else [{"kind": "restored"}]
        return report_result("items at the deleted webhook", expected, values)


run_main(run_scenario, control=0)
