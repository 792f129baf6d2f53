"""Helpers for scripts that load one node with many documents."""

import collections
import datetime
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time

from driver import BINARY, Node, map_parallel, wait_until


def get_day(offset=0):
    return (datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(days=offset)).isoformat()


def read_memory_mb(node, field="VmHWM"):
    try:
        with open(f"/proc/{node.process.pid}/status") as file:
            return next(int(line.split()[1]) // 1024 for line in file if line.startswith(field))
    except (OSError, StopIteration, AttributeError):
        return -1


def read_cpu_seconds(node):
    with open(f"/proc/{node.process.pid}/stat") as file:
        fields = file.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def create_sorted_nodes(network, order=None):
    """Start the nodes. Node i has the order[i]-th lowest key, and the lower key of a trustline is its sequencer."""
    map_parallel(Node.create_directory, network.nodes)
    nodes = sorted(network.nodes, key=lambda node: node.key)
    network.nodes = [nodes[rank] for rank in order or range(len(nodes))]
    map_parallel(Node.start_process, network.nodes)


def post_documents(network, issuer, peer, documents, timeout=300):
    """Post documents in batches of 1,000, and return a Counter of their states and error codes."""
    results, trustline_id = collections.Counter(), network.trustline_ids[issuer, peer]
    documents = [{"trustline_id": trustline_id, **document} for document in documents]
    for start in range(0, len(documents), 1000):
        status, body = network.nodes[issuer].send_request(
            "POST", "/v1/documents/batch", {"items": documents[start : start + 1000]}, timeout
        )
        assert status == 200, f"POST /v1/documents/batch: expected 200, got {status} {body}"
        results.update(
            item["error"]["code"] + ": " + item["error"]["message"][:120] if "error" in item else item["state"]
            for item in body["items"]
        )
    return results


def build_invoices(prefix, count, amount="10.00", **fields):
    return [
        {"kind": "invoice", "number": f"{prefix}-{index + 1}", "amount": amount, **fields} for index in range(count)
    ]


class LatencyProbe:
    """Issues one invoice every 0.1 s on one trustline, and records the latency and the state of each."""

    def __init__(self, network, issuer, peer):
        self.arguments, self.samples, self.is_running = (network, issuer, peer), [], True
        self.thread = threading.Thread(target=self.run_loop, daemon=True)
        self.thread.start()

    def run_loop(self):
        network, issuer, peer = self.arguments
        while self.is_running:
            start = time.monotonic()
            status, body = network.post_document(issuer, peer, "invoice", f"probe-{time.time_ns()}", 1, timeout=600)
            self.samples.append((time.monotonic() - start, body.get("state", status)))
            time.sleep(0.1)

    def take_summary(self):
        """Wait for the running request, and return the maximum latency and the states since the last call."""
        count = len(self.samples)
        wait_until(lambda: len(self.samples) > count, 600)
        samples, self.samples = self.samples, []
        return round(max(latency for latency, _ in samples), 2), dict(
            collections.Counter(state for _, state in samples)
        )


class HostedFirm(Node):
    """One firm of a `sinbrook host` with default limits. Its process is the host's, and it replaces node `index` of network."""

    def __init__(self, network, index):
        port = network.allocate_ports(4)
        super().__init__(network.directory, "hosted", port)
        self.host_command = [BINARY, "host", "--host-directory", os.path.join(network.directory, "host")]
        self.log_path = self.directory + ".log"
        self.run_host_command(
            "init",
            "--https-address",
            f"127.0.0.1:{port + 2}",
            "--listen-address",
            self.address,
            "--advertised-address",
            self.address,
            "--first-api-address",
            f"127.0.0.1:{port + 1}",
        )
        network.nodes[index] = self
        network.owned_nodes.append(self)

    def run_host_command(self, *arguments):
        result = subprocess.run(
            [*self.host_command, "--json", *arguments], capture_output=True, text=True, timeout=120, check=False
        )
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout) if result.stdout.strip() else None

    def create_directory(self):
        firm = self.run_host_command("add", self.name, "--currency", "EUR")
        self.directory, self.address, self.key = firm["data_directory"], firm["address"], firm["address"][:64]
        with open(os.path.join(self.directory, "config.toml")) as file:
            self.token = re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1]

    def spawn_process(self):
        with open(self.log_path, "a") as log_file:
            self.process = subprocess.Popen(
                [*self.host_command, "run"], stdout=log_file, stderr=log_file, env=self.environment
            )

    def read_log(self):
        with open(self.log_path) as log_file:
            return log_file.read()

    def get_firm_state(self):
        return self.run_host_command("list")["items"][0]


def start_hosted_network(network):
    """Start the nodes of network, with a hosted firm as node 0, and return that firm."""
    firm = HostedFirm(network, 0)
    for node in network.nodes:
        node.create_directory()
        node.start_process()
    return firm


def recover_lost_directory(node, phrase, partner):
    """Kill node, delete its data directory, and start it again from phrase and the address of partner."""
    node.stop_process(signal.SIGKILL)
    shutil.rmtree(node.directory)
    command = [BINARY, "recover", "--partner", partner.address, "--data-directory", node.directory]
    result = subprocess.run(command, input=phrase, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 0, result.stderr
    with open(os.path.join(node.directory, "config.toml")) as file:
        node.token = re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1]
    node.start_process()
