"""A hosted customer with many open invoices goes down. Its supplier changes the set-off delay and issues 127 invoices before it notices.
The customer returns and queues two documents. Each catch-up then copies the changed rows for each of those entries, exceeds the default
1,024 MB, and aborts the customer's node. The control queues one document."""

import argparse
import glob
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time

from core_support import expect_state, get_path, wait_for_sync
from driver import BINARY, Network, Node, map_parallel, run_main, wait_until


class HostedNode(Node):
    """The only firm of a `sinbrook host` with default limits. self.process is the host."""

    def create_directory(self) -> None:
        self.host_directory = tempfile.mkdtemp(dir=os.path.dirname(self.log_path)) + "/host"
        self.run_host_command(
            "init",
            "--https-address",
            f"127.0.0.1:{self.port + 2}",
            "--listen-address",
            f"127.0.0.1:{self.port}",
            "--advertised-address",
            f"127.0.0.1:{self.port}",
            "--first-api-address",
            f"127.0.0.1:{self.port + 1}",
        )
        firm = json.loads(self.run_host_command("add", self.name, "--currency", "EUR", "--json"))
        self.directory, self.address, self.key = firm["data_directory"], firm["address"], firm["address"][:64]

    def run_host_command(self, *arguments: str) -> str:
        return subprocess.run(
            [BINARY, "host", "--host-directory", self.host_directory, *arguments],
            capture_output=True,
            text=True,
            check=True,
        ).stdout

    def spawn_process(self) -> None:
        with open(self.log_path, "a") as log_file:
            self.process = subprocess.Popen(
                [BINARY, "host", "--host-directory", self.host_directory, "run"], stdout=log_file, stderr=log_file
            )

    def count_aborts(self) -> int:
        paths = [self.log_path, *glob.glob(self.host_directory + "/**/*.log", recursive=True)]
        return sum(open(path, errors="replace").read().count("memory allocation of") for path in paths)


def post_invoices(network: Network, prefix: str, count: int) -> None:
    for start in range(0, count, 1000):
        items = [
            {
                "trustline_id": network.trustline_ids[0, 1],
                "kind": "invoice",
                "number": f"{prefix}-{index}",
                "amount": "10.00",
            }
            for index in range(start, min(count, start + 1000))
        ]
        status, body = network.nodes[0].send_request("POST", "/v1/documents/batch", {"items": items}, 120)
        assert status == 200 and all("state" in item for item in body["items"]), f"the batch failed with {status}"


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(1, options.base_port) as network:
        supplier, customer = network.nodes[0], HostedNode(network.directory, "customer", network.allocate_ports(4))
        customer.log_path = customer.directory + ".log"
        network.nodes.append(customer), network.owned_nodes.append(customer)
        map_parallel(Node.create_directory, [supplier]), customer.create_directory()
        while supplier.key > customer.key:
            shutil.rmtree(supplier.directory), supplier.create_directory(), customer.create_directory()
        supplier.start_process(), customer.start_process()
        network.open_trustlines([(0, 1)])
        post_invoices(network, "A", options.invoice_count)
        assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"

        process_id = customer.get_status()["process_id"]
        os.kill(process_id, signal.SIGSTOP)
        change_terms = lambda: supplier.send_request("PUT", get_path(network, 0, 1) + "/set-off", {"delay_hours": 24})
        map_parallel(
            lambda action: action(), [change_terms, lambda: time.sleep(0.3) or post_invoices(network, "B", 127)]
        )
        supplier.stop_process()
        os.kill(process_id, signal.SIGKILL)
        assert wait_until(lambda: customer.send_request("GET", "/v1/status", None, 1)[0] == 200, 60), (
            "the customer did not restart within 60 s"
        )
        for index in range(1 if options.control else 2):
            expect_state(network.post_document(1, 0, "dispute", f"D-{index}", invoices=[f"A-{index}"]), "queued")
        supplier.start_process()

        has_caught_up = lambda: (view := network.get_trustline(0, 1))["synced"] and not view["pending_count"]
        wait_until(lambda: has_caught_up() or customer.count_aborts() >= 3, 60, 0.3)
        print("expected: the trustline catches up, and the customer's node does not abort")
        print(
            "got: caught up",
            has_caught_up(),
            "aborts",
            customer.count_aborts(),
            "queued at the supplier",
            network.get_trustline(0, 1)["pending_count"],
        )
        return not has_caught_up() or customer.count_aborts() > 0


run_main(run_scenario, control=0, invoice_count=100000)
