"""Runs real nodes of any release, and reads them through the HTTP API."""

import json
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any

Json = dict[str, Any]
CREDIT_LIMIT = "10000000"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class CheckError(Exception):
    """A node's state or answer differs from the expected one."""


def wait_until(description: str, condition: Callable[[], object], timeout_seconds: float = 90) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise CheckError(f"timeout after {timeout_seconds} s while waiting until {description}")
        time.sleep(0.05)


class Node:
    """One firm. It uses `port` for its peers, and the next port for its API."""

    def __init__(self, program: Path, root_directory: Path, name: str, port: int) -> None:
        self.program, self.name, self.port = program, name, port
        self.data_directory = root_directory / name
        self.log_path = root_directory / f"{name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.token = ""
        addresses = ["--listen-address", f"127.0.0.1:{port}", "--api-address", f"127.0.0.1:{port + 1}"]
        self.run_command("init", "--name", name, "--currency", "EUR", *addresses)

    def try_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(part) for part in (self.program, *arguments, "--data-directory", self.data_directory)]
        return subprocess.run(
            command, check=False, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120
        )

    def run_command(self, *arguments: object) -> str:
        result = self.try_command(*arguments)
        if result.returncode != 0:
            raise CheckError(f"{self.name}: {arguments} exited with {result.returncode}: {result.stderr.strip()}")
        return result.stdout

    def send_request(self, path: str, body: Json | None = None, method: str | None = None) -> Json:
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.port + 1}/v1/{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
            method=method,
        )
        try:
            with OPENER.open(request, timeout=60) as response:
                result: Json = json.load(response)
        except urllib.error.HTTPError as error:
            error.msg = f"{self.name} answered {path} with {error.read().decode()}"
            raise
        return result

    def list_items(self, path: str) -> list[Json]:
        """Returns all pages of a list, or nothing if the release lacks the route."""
        items: list[Json] = []
        query = {"limit": "1000"}
        while True:
            try:
                page = self.send_request(f"{path}?{urllib.parse.urlencode(query)}")
            except urllib.error.HTTPError as error:
                if error.code in (404, 405):
                    return []
                raise
            items += page["items"]
            if not page["items"] or not page.get("next_cursor"):
                return items
            query["cursor"] = page["next_cursor"]

    def get_status(self) -> Json:
        return self.send_request("status")

    def switch_clearing(self, is_enabled: bool) -> None:
        """Also confirms a restore."""
        self.send_request("clearing", {"enabled": is_enabled}, "PUT")

    def get_trustlines(self) -> dict[str, Json]:
        return {trustline["peer_name"]: trustline for trustline in self.list_items("trustlines")}

    def get_net_position(self) -> Decimal:
        return sum((Decimal(trustline["balance"]) for trustline in self.list_items("trustlines")), Decimal())

    def is_ready(self) -> bool:
        if self.process is None or self.process.poll() is not None:
            raise CheckError(f"{self.name} has exited: {self.log_path.read_text().strip().splitlines()[-1:]}")
        try:
            return bool(self.get_status())
        except OSError:
            return False

    def load_token(self) -> None:
        self.token = tomllib.loads((self.data_directory / "config.toml").read_text())["api_token"]

    def start(self) -> None:
        self.load_token()
        with self.log_path.open("ab") as log_file:
            command: list[str | Path] = [self.program, "run", "--data-directory", self.data_directory]
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        wait_until(f"{self.name} answers", self.is_ready)

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.process is not None:
            self.process.send_signal(signal_number)

    def stop(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(signal_number)
        if self.process is not None:
            self.process.wait(timeout=60)
        self.process = None


def read_statuses(nodes: Sequence[Node]) -> list[Json]:
    """Reads in parallel, because a node answers only after its current sync."""
    with ThreadPoolExecutor(len(nodes)) as executor:
        return list(executor.map(Node.get_status, nodes))


def open_trustline(first: Node, second: Node) -> None:
    for node, peer in (first, second), (second, first):
        terms = {"granted_limit": CREDIT_LIMIT, "accepted_limit": CREDIT_LIMIT}
        item = {"peer_key": peer.get_status()["public_key"], "address": f"127.0.0.1:{peer.port}", **terms}
        node.send_request("trustlines/batch", {"items": [item]})
    wait_until("the trustline is open", lambda: is_open(first, second) and is_open(second, first))


def is_open(node: Node, peer: Node) -> bool:
    return bool(node.get_trustlines().get(peer.name, {}).get("open"))


def list_unsettled_trustlines(nodes: Sequence[Node]) -> list[str]:
    """Returns the trustlines among `nodes` with different logs, a reservation or an unsaved document.

    A document may await the upgrade of its peer only while the two nodes run different programs.
    """
    trustlines = {node.name: node.get_trustlines() for node in nodes}
    programs = {node.name: node.program for node in nodes}
    awaiting_upgrade = Counter(
        (node.name, item["peer_name"])
        for node in nodes
        for item in node.list_items("outbox")
        if item.get("reason") == "peer_upgrade" and programs.get(item["peer_name"]) != node.program
    )
    return [
        f"{name}-{peer_name}"
        for name, views in trustlines.items()
        for peer_name, view in views.items()
        if peer_name in trustlines
        and not (
            view["synced"]
            and view["pending_count"] == awaiting_upgrade[name, peer_name]
            and Decimal(view["reserved"]) == Decimal(view.get("unlocked", 0)) == 0
            and view["head_hash"] == trustlines[peer_name][name]["head_hash"]
            and Decimal(view["balance"]) == -Decimal(trustlines[peer_name][name]["balance"])
        )
    ]


def wait_until_settled(nodes: Sequence[Node]) -> None:
    try:
        wait_until("the logs agree", lambda: not list_unsettled_trustlines(nodes))
    except CheckError as error:
        raise CheckError(f"{error}: {list_unsettled_trustlines(nodes)}") from None


@contextmanager
def delay_syncs(nodes: Sequence[Node]) -> Iterator[None]:
    """Delays each fdatasync of `nodes` by 300 ms, so that a poll of their status sees every lift."""
    command = ["strace", "-qfo", "/dev/null", "-e", "fdatasync", "-e", "inject=fdatasync:delay_exit=300000", "-p"]
    process_ids = [str(node.process.pid) for node in nodes if node.process]
    tracers = [subprocess.Popen([*command, process_id], stderr=subprocess.DEVNULL) for process_id in process_ids]
    try:
        yield
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.wait()


def print_result(case: str, problems: Sequence[str]) -> None:
    print(f"{'FAIL' if problems else 'PASS'} {case}", *problems[:20], sep="\n  ", flush=True)
