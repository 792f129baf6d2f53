"""Node processes on a shared clock that a test advances."""

import json
import mmap
import os
import struct
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any, TypeVar

# Only bounds a failing test.
WAIT_TIMEOUT_SECONDS = 120
TEST_DIRECTORY = Path(__file__).parent
BINARY = TEST_DIRECTORY.parents[2] / os.environ.get("CARGO_TARGET_DIR", "target") / "debug" / "sinbrook"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

T = TypeVar("T")


def send_request(method: str, url: str, headers: dict[str, str], body: bytes | None) -> bytes:
    try:
        return bytes(OPENER.open(urllib.request.Request(url, body, headers, method=method)).read())
    except urllib.error.HTTPError as error:
        raise RuntimeError(f"{method} {url}: {error.code} {error.read().decode()}") from None


def wait_until(description: str, get_result: Callable[[], T]) -> T:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if result := get_result():
                return result
        except OSError:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"timeout while waiting until {description}")


class Node:
    def __init__(self, name: str, host: str, directory: Path, environment: dict[str, str]) -> None:
        self.name, self.directory, self.log_path = name, directory / name, directory / f"{name}.log"
        self.environment = {**os.environ, **environment, "SINBROOK_DATA_DIRECTORY": str(self.directory)}
        self.run_command(
            "init", "--name", name, "--currency", "EUR", "--listen-address", f"{host}:0", "--api-address", f"{host}:0"
        )
        self.url, token = self.run_command("page").strip().split("/#token=")
        self.headers = {"authorization": f"Bearer {token}", "content-type": "application/json"}
        self.start()

    def start(self) -> None:
        with self.log_path.open("a") as log:
            command = [str(BINARY), "run", "--supervised", "--log-level", "debug"]
            self.process = subprocess.Popen(command, env=self.environment, stderr=log)
        wait_until(f"{self.name} answers", lambda: self.call("GET", "/v1/status"))

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def run_command(self, *arguments: str, input_text: str = "") -> str:
        result = subprocess.run(
            [BINARY, *arguments], check=False, env=self.environment, input=input_text, capture_output=True, text=True
        )
        if result.returncode != 0:
            raise RuntimeError(result.stdout + result.stderr)
        return result.stdout

    def call(self, method: str, path: str, body: object = None) -> Any:  # noqa: ANN401
        content = None if body is None else json.dumps(body).encode()
        return json.loads(send_request(method, self.url + path, self.headers, content) or "null")

    def run_connector(self) -> dict[str, Any]:
        return dict(self.call("POST", "/v1/connector/run"))

    def get_trustline(self, peer: "Node") -> dict[str, Any]:
        return next(
            (dict(item) for item in self.call("GET", "/v1/trustlines")["items"] if item["peer_name"] == peer.name), {}
        )

    def list_open_amounts(self, peer: "Node", direction: str) -> dict[str, Decimal]:
        query = f"status=unpaid&direction={direction}&trustline_id={self.get_trustline(peer)['id']}"
        return {
            item["number"]: Decimal(item["remainder"]) for item in self.call("GET", f"/v1/invoices?{query}")["items"]
        }


class Network:
    """Its clock starts at noon on a Monday of some weeks ago, because Tryton questions dates in the future."""

    def __init__(self, directory: Path) -> None:
        now = datetime.now(UTC)
        self.first_day = self.today = now.date() - timedelta(days=now.weekday(), weeks=7)
        start = datetime(self.today.year, self.today.month, self.today.day, 12, tzinfo=UTC)
        control_path = directory / "control"
        control_path.write_bytes(struct.pack("4q", 0, int((start - now).total_seconds()), 0, 0))
        with control_path.open("r+b") as file:
            self.control = mmap.mmap(file.fileno(), 0)
        self.environment = {
            "MODEL_CONTROL_PATH": str(control_path),
            "LD_PRELOAD": f"{TEST_DIRECTORY}/generated/preload.so",
        }
        self.directory = directory
        self.nodes: list[Node] = []
        self.pairs: list[tuple[Node, Node]] = []

    def add_node(self, name: str, **variables: str) -> Node:
        environment = {**self.environment, **variables}
        self.nodes.append(Node(name, f"127.0.2.{len(self.nodes) + 2}", self.directory, environment))
        return self.nodes[-1]

    def open_trustline(self, first: Node, second: Node) -> None:
        """Both firms attest that they pay only by payment runs."""
        limits = {"granted_limit": "100000", "accepted_limit": "100000"}
        second.call(
            "POST",
            "/v1/invitations/accept",
            {"invitation": first.call("POST", "/v1/invitations", limits)["invitation"]},
        )
        self.pairs.append((first, second))
        self.wait_until_synced()
        for node, peer in [(first, second), (second, first)]:
            node.run_command("set-off", peer.name, "--payment-run", "on")

    def wait_until_synced(self) -> None:
        def is_synced(first: Node, second: Node) -> bool:
            ends = [first.get_trustline(second), second.get_trustline(first)]
            is_idle = all(
                end and end["synced"] and end["pending_count"] == 0 and end["reserved"] == "0.00" for end in ends
            )
            return is_idle and ends[0]["head_hash"] == ends[1]["head_hash"]

        wait_until("all logs are equal", lambda: all(is_synced(*pair) for pair in self.pairs))

    def advance_clock(self, seconds: int) -> None:
        memoryview(self.control).cast("q")[0] += seconds

    def advance_day(self) -> date:
        self.wait_until_synced()
        self.today += timedelta(days=1)
        self.advance_clock(86_400)
        self.wait_until_synced()
        return self.today
