"""Starts real nodes for the scripts in this directory. The environment variable SINBROOK names the binary."""

import argparse
import asyncio
import collections
import http.client
import json
import mmap
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

BINARY = os.environ["SINBROOK"]
START_TIME = time.monotonic()


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:7.1f}]", *values, flush=True)


def format_amount(cents):
    return f"{'-' if cents < 0 else ''}{abs(cents) // 100}.{abs(cents) % 100:02d}"


def parse_amount(text):
    return int(text.replace(".", ""))


def map_parallel(function, values):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(function, values))


def wait_until(predicate, timeout, interval=0.1):
    """Return True once predicate() is true, or False after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


class Node:
    """One node process. It listens on port and serves its API on port + 1."""

    def __init__(self, root_directory, name, port):
        self.name, self.port, self.process, self.is_paused = name, port, None, False
        self.directory = os.path.join(root_directory, name)
        self.address = f"127.0.0.1:{port}"
        self.init_options = ["--listen-address", self.address, "--advertised-address", self.address]
        self.binary, self.environment = BINARY, dict(os.environ)

    def run_command(self, *arguments):
        command = [self.binary, *arguments, "--data-directory", self.directory]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=120, stdin=subprocess.DEVNULL, check=False
        )

    def create_directory(self):
        result = self.run_command(
            "init",
            "--name",
            self.name,
            "--currency",
            "EUR",
            "--api-address",
            f"127.0.0.1:{self.port + 1}",
            *self.init_options,
        )
        assert result.returncode == 0, result.stderr
        self.key = re.search(r"[0-9a-f]{64}", result.stdout)[0]
        self.load_token()

    def load_token(self):
        """Read the API token, which a restore or a new key replaces."""
        with open(os.path.join(self.directory, "config.toml")) as file:
            self.token = re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1]

    def spawn_process(self):
        with open(self.directory + ".log", "a") as log_file:
            command = [self.binary, "run", "--data-directory", self.directory]
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=self.environment)

    def start_process(self):
        self.load_token()
        self.spawn_process()
        assert wait_until(lambda: self.send_request("GET", "/v1/status")[0] == 200, 60, 0.02), (
            f"node {self.name} did not start within 60 s"
        )

    def stop_process(self, signal_number=signal.SIGTERM):
        process, self.process, self.is_paused = self.process, None, False
        if process:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            return process.wait()

    def set_paused(self, is_paused):
        self.is_paused = is_paused
        self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def is_online(self):
        process = self.process
        return process is not None and process.poll() is None and not self.is_paused

    def read_log(self):
        with open(self.directory + ".log") as log_file:
            return log_file.read()

    def send_request(self, method, path, body=None, timeout=20):
        """Return (HTTP status, JSON body or bytes). The status is 0 after a transport error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port + 1, timeout=timeout)
        try:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": "Bearer " + self.token})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader("Content-Type", "") else content
        except (OSError, http.client.HTTPException) as error:
            return 0, {"transport_error": repr(error)}
        finally:
            connection.close()

    def get_json(self, path):
        status, body = self.send_request("GET", path)
        assert status == 200, f"GET {path} at {self.name}: expected 200, got {status} {body}"
        return body

    def get_status(self):
        return self.get_json("/v1/status")

    def list_items(self, path):
        items, cursor = [], None
        while True:
            page = self.get_json(
                f"{path}{'&' if '?' in path else '?'}limit=1000" + (f"&cursor={cursor}" if cursor else "")
            )
            items += page["items"]
            if not (cursor := page["next_cursor"]):
                return items

    def get_net_position(self):
        return sum(parse_amount(item["balance"]) for item in self.list_items("/v1/trustlines"))


class Network:
    """A context manager that owns a temporary directory and every node process in it."""

    def __init__(self, firm_count, base_port):
        self.directory = tempfile.mkdtemp(prefix="sinbrook-stress-")
        self.next_port, self.trustline_ids, self.owned_nodes = base_port, {}, []
        self.nodes = [self.add_node(f"f{index}") for index in range(firm_count)]

    def allocate_ports(self, count):
        self.next_port += count
        return self.next_port - count

    def add_node(self, name):
        self.owned_nodes.append(Node(self.directory, name, self.allocate_ports(2)))
        return self.owned_nodes[-1]

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_):
        for node in self.owned_nodes:
            node.stop_process(signal.SIGKILL)
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory)

    def create_nodes(self):
        map_parallel(Node.create_directory, self.nodes)
        map_parallel(Node.start_process, self.nodes)

    def get_online_nodes(self):
        return [node for node in self.nodes if node.is_online()]

    def set_clearing(self, is_enabled):
        map_parallel(
            lambda node: node.send_request("PUT", "/v1/clearing", {"enabled": is_enabled}), self.get_online_nodes()
        )

    def get_dial_address(self, source, target):
        return self.nodes[target].address

    def open_trustlines(self, pairs, limit=10**11):
        """Open a trustline with limit cents in both directions for each (index, index) of pairs."""
        peers = collections.defaultdict(dict)
        for first, second in pairs:
            peers[first][second], peers[second][first] = (
                self.get_dial_address(first, second),
                self.get_dial_address(second, first),
            )

        def open_side(index):
            items = [
                {
                    "peer_key": self.nodes[peer].key,
                    "address": address,
                    "granted_limit": format_amount(limit),
                    "accepted_limit": format_amount(limit),
                    "daily_approval_limit": "1000000000000",
                }
                for peer, address in peers[index].items()
            ]
            _, body = self.nodes[index].send_request("POST", "/v1/trustlines/batch", {"items": items})
            for peer, item in zip(peers[index], body["items"], strict=False):
                self.trustline_ids[index, peer] = item["trustline_id"]

        map_parallel(open_side, list(peers))
        is_open = lambda: all(self.get_trustline(index, peer)["open"] for index in peers for peer in peers[index])
        assert wait_until(is_open, 120), "the trustlines did not open within 120 s"

    def wait_until_synced(self, timeout):
        def is_synced(node):
            status = node.get_status()
            return status["synced_count"] == status["trustline_count"] and status["pending_count"] == 0

        return wait_until(lambda: all(map(is_synced, self.get_online_nodes())), timeout, 0.3)

    def post_document(self, issuer, peer, kind, number, cents=None, timeout=20, **fields):
        amount = {} if cents is None else {"amount": format_amount(cents)}
        body = {"trustline_id": self.trustline_ids[issuer, peer], "kind": kind, "number": number, **amount, **fields}
        return self.nodes[issuer].send_request("POST", "/v1/documents", body, timeout)

    def get_trustline(self, index, peer):
        return self.nodes[index].get_json(f"/v1/trustlines/{self.trustline_ids[index, peer]}")

    def list_entries(self, index, peer):
        return self.nodes[index].list_items(f"/v1/trustlines/{self.trustline_ids[index, peer]}/entries")


def run_main(run_scenario, **defaults):
    """Exit with the result of run_scenario(options). run.py reports an exception as a setup error."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    for name, value in {"base_port": 12000, **defaults}.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(value), default=value)
    sys.exit(int(run_scenario(parser.parse_args())))


class ProxiedNetwork(Network):
    """Routes each trustline through its own TCP proxies. A direction in blocked_directions delivers nothing until it is removed."""

    def __init__(self, firm_count, base_port, delay=0.0):
        super().__init__(firm_count, base_port)
        self.delay, self.blocked_directions, self.writers = delay, set(), collections.defaultdict(set)
        self.byte_count, self.servers = 0, []
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        # The nodes advertise a bound port without a listener, so that peers reach them only through a proxy.
        self.closed_socket = socket.socket()
        self.closed_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.closed_socket.bind(("127.0.0.1", self.allocate_ports(1)))
        for node in self.nodes:
            node.init_options[3] = f"127.0.0.1:{self.closed_socket.getsockname()[1]}"

    def __exit__(self, *arguments):
        super().__exit__(*arguments)
        self.closed_socket.close()
        for server in self.servers:
            self.loop.call_soon_threadsafe(server.close)

    def get_target_port(self, source, target):
        return self.nodes[target].port

    def get_dial_address(self, source, target):
        port = self.allocate_ports(1)
        server = asyncio.start_server(
            lambda *streams: self.serve_connection(source, target, *streams), "127.0.0.1", port
        )
        self.servers.append(asyncio.run_coroutine_threadsafe(server, self.loop).result())
        return f"127.0.0.1:{port}"

    async def copy_stream(self, direction, reader, writer):
        queue = asyncio.Queue()

        async def read_chunks():
            chunk = True
            while chunk:
                try:
                    chunk = await reader.read(65536)
                except OSError:
                    chunk = b""
                queue.put_nowait((time.monotonic() + self.delay, chunk))

        task = asyncio.create_task(read_chunks())
        while True:
            due_time, chunk = await queue.get()
            await asyncio.sleep(max(0, due_time - time.monotonic()))
            while direction in self.blocked_directions and not writer.is_closing():
                await asyncio.sleep(0.05)
            if not chunk or writer.is_closing():
                break
            self.byte_count += len(chunk)
            writer.write(chunk)
        task.cancel()
        writer.close()

    async def serve_connection(self, source, target, client_reader, client_writer):
        try:
            server_reader, server_writer = await asyncio.open_connection(
                "127.0.0.1", self.get_target_port(source, target)
            )
        except OSError:
            return client_writer.close()
        writers = self.writers[frozenset((source, target))]
        writers |= {client_writer, server_writer}
        await asyncio.gather(
            self.copy_stream((source, target), client_reader, server_writer),
            self.copy_stream((target, source), server_reader, client_writer),
        )
        writers -= {client_writer, server_writer}

    def reset_link(self, first, second):
        self.loop.call_soon_threadsafe(
            lambda: [writer.transport.abort() for writer in self.writers[frozenset((first, second))]]
        )


PRELOAD_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile struct { int64_t offset_seconds, sync_delay_us, is_disk_full; } *control;
static int read_clock(clockid_t id, struct timespec *value) {
    int result = syscall(SYS_clock_gettime, id, value);
    if (id == CLOCK_REALTIME || id == CLOCK_BOOTTIME) value->tv_sec += control->offset_seconds;
    return result;
}
__attribute__((constructor)) static void install_hooks(void) {
    control = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("PRELOAD_CONTROL"), O_RDONLY), 0);
    /* The node calls the vDSO directly, so redirect this process's private copy of it (x86-64). */
    char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *target = read_clock;
    memcpy(jump + 2, &target, 8);
    Dl_info info;
    if (!dladdr(entry, &info) || mprotect(info.dli_fbase, 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) abort();
    memcpy(entry, jump, 12);
}
int fsync(int fd) { usleep(control->sync_delay_us); return 0; }
int fdatasync(int fd) { return fsync(fd); }
static int is_refused(int fd) { struct stat info; return control && control->is_disk_full && fd > 2 && !fstat(fd, &info) && S_ISREG(info.st_mode); }
ssize_t write(int fd, const void *data, size_t size) { return is_refused(fd) ? (errno = ENOSPC, -1) : syscall(SYS_write, fd, data, size); }
ssize_t pwrite64(int fd, const void *data, size_t size, off64_t offset) {
    return is_refused(fd) ? (errno = ENOSPC, -1) : syscall(SYS_pwrite64, fd, data, size, offset);
}
"""


def install_preload(network, sync_delay=0.0):
    """Give each node an LD_PRELOAD library with a per-process clock offset, a sync delay in seconds and ENOSPC injection."""
    library_path = os.path.join(network.directory, "preload.so")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-O1", "-xc", "-", "-o", library_path, "-ldl"],
        input=PRELOAD_SOURCE,
        text=True,
        check=True,
    )
    for node in network.owned_nodes:
        with open(node.directory + ".control", "w+b") as file:
            file.truncate(24)
            node.control = memoryview(mmap.mmap(file.fileno(), 24)).cast("q")
        node.control[1] = int(sync_delay * 1e6)
        node.environment.update(LD_PRELOAD=library_path, PRELOAD_CONTROL=node.directory + ".control")


def advance_clocks(network, seconds):
    """Add seconds to the clock offset of every node process, and give each running engine a turn."""
    for node in network.owned_nodes:
        node.control[0] += seconds
    for node in network.get_online_nodes():
        node.send_request("GET", "/health")


def advance_days(network, day_count):
    """Advance by day_count days. The step of 121 s ends the 2-minute grace period that follows each large step."""
    for _ in range(2 * day_count):
        for seconds in (43200 - 242, 121, 121):
            advance_clocks(network, seconds)
            time.sleep(0.4)


def get_reservation_count(node):
    return node.get_status()["reservation_count"]


def wait_for_initiator(network, indexes):
    """Return the index of the first node among indexes that starts a lift."""
    deadline = time.monotonic() + 200
    while time.monotonic() < deadline:
        for index in indexes:
            if network.nodes[index].get_status()["statistics"]["started_lift_count"]:
                return index
    raise AssertionError("no lift started within 200 s")


def format_changes(nodes, expected_positions):
    """Return the nonzero changes of net position by node name."""
    changes = {node.name: node.get_net_position() - expected_positions[node.name] for node in nodes}
    return {name: format_amount(cents) for name, cents in changes.items() if cents}
