# Not in CI: it takes minutes or gigabytes
"""Over 20,000 queued invoices are refused. The webhook then omits the excess refusals, and for 30 days every attention item of a
less urgent kind, such as a bank transfer that needs a decision (K8)."""

import collections
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from driver import Network, run_main, wait_until
from stress_support import build_invoices, get_day, post_documents

received_items = []


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        received_items.extend(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["items"])
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def run_scenario(options):
    refusal_count = 19000 if options.control else 21000
    with Network(3, options.base_port) as network:
        server = ThreadingHTTPServer(("127.0.0.1", network.allocate_ports(1)), WebhookHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)], limit=100000)
        supplier, offline_customer, other_customer = network.nodes
        status, body = supplier.send_request(
            "PUT", "/v1/notifications", {"kind": "webhook", "url": f"http://127.0.0.1:{server.server_port}/"}
        )
        assert status == 200, body
        offline_customer.stop_process()
        assert wait_until(lambda: not network.get_trustline(0, 1)["connected"], 10)
        # The limit of 1,000.00 takes the first 100 invoices.
        assert post_documents(network, 0, 1, build_invoices("INV", refusal_count + 100)) == {
            "queued": refusal_count + 100
        }
        offline_customer.start_process()
        assert network.wait_until_synced(120)
        assert network.post_document(0, 2, "invoice", "OTHER-1", 5000)[0] == 201
        statement = f"booking_date,counterparty,reference,amount,currency\n{get_day()},{other_customer.name},Invoice OTHER-1,50.00,EUR\n"
        assert supplier.send_request("POST", "/v1/bank-statements", statement.encode())[0] == 200
        expected = collections.Counter(item["kind"] for item in supplier.list_items("/v1/attention"))
        expected = {kind: expected[kind] for kind in ("refused_document", "open_transfer")}
        assert expected == {"refused_document": refusal_count, "open_transfer": 1}, expected
        count_received = lambda: {kind: sum(item["kind"] == kind for item in received_items) for kind in expected}
        is_complete = wait_until(
            lambda: all(count_received()[kind] >= count for kind, count in expected.items()), 190, 1
        )
        print(f"expected: the webhook reports the attention items {expected} within a minute")
        print(
            f"got: {count_received()} after {'at most ' if is_complete else ''}190 s; channel: {supplier.get_json('/v1/notifications')['items'][0]['error']}"
        )
        return not is_complete


run_main(run_scenario, control=0)
