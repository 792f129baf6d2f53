"""After the last backup the owner moves the webhook from a former bookkeeper's URL to a new one. The firm is restored and confirmed while
its holder is off. When the holder returns, the node drops the later URL, and keeps reporting to the replaced one. In the control the holder
answers before the confirmation."""

import argparse
import collections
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
    request_counts: collections.Counter[str] = collections.Counter()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            if b"blocked_key" in self.rfile.read(int(self.headers["Content-Length"])):
                request_counts[self.path] += 1
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with Network(2, options.base_port) as network:
        server = http.server.HTTPServer(("127.0.0.1", network.allocate_ports(1)), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        network.create_nodes()
        firm, holder = network.nodes
        phrase, backup_path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.open_trustlines([(0, 1)])

        def set_webhook(path: str) -> None:
            channel = {"kind": "webhook", "url": f"http://127.0.0.1:{server.server_port}{path}"}
            status, body = firm.send_request("PUT", "/v1/notifications", channel)
            assert status == 200, body
            wait_for_holders(firm, 1)

        set_webhook("/replaced")
        run_cli(firm, "backup", backup_path)
        set_webhook("/current")
        destroy_directory(firm)
        if not options.control:
            holder.stop_process()
        restore_node(firm, phrase, backup_path)
        if not options.control:
            run_cli(firm, "clearing", "on")
            holder.start_process()
        assert wait_until(lambda: get_recovery(firm)["recovered_until"], 40), get_recovery(firm)
        wait_for_holders(firm, 1)
        run_cli(firm, "block", holder.name)
        wait_until(lambda: request_counts, 70)
        print(firm.list_items("/v1/notifications"))
        # After a confirmation, a late holder returns no channel (docs/backup.md).
        expected = ["/current"] if options.control else []
        return report_result("URLs that got the item `blocked_key`", expected, sorted(request_counts))


run_main(run_scenario, control=0)
