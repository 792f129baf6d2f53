"""The firms of one scenario, their faults, and the record of the run."""

import collections
import datetime
import glob
import itertools
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from common import DAY_SECONDS, HEAL_TIMEOUT_SECONDS, StallError, format_amount, map_parallel, wait_until
from nodes import CLOCK_ERROR_SECONDS, ELAPSED_SECONDS, IS_SYNC_FAILING, SYNC_DELAY_MICROSECONDS, HostedNode, Node
from proxy import HOST_INDEX, Proxy

LINK_FAULTS = ["cut", "one_way", "reset", "truncate", "fragment", "corrupt", "delay", "isolate"]
PROCESS_FAULTS = ["kill", "term", "pause", "power_loss", "torn_power_loss", "slow_disk", "failed_sync"]
DISK_FAULTS = ["old_ledger", "old_directory", "empty_ledger", "backup", "phrase"]


class Network:
    """Owns the processes of one scenario, and its record. The first hosted_count firms run on one host."""

    def __init__(
        self, options: Any, firm_count: int, hosted_count: int = 0, uses_proxy: bool = True, tracks_syncs: bool = True
    ) -> None:
        self.program, self.directory, self.base_port = options.program, options.directory, options.base_port
        self.uses_proxy, self.tracks_syncs, self.hosted_count, self.firm_count = (
            uses_proxy,
            tracks_syncs,
            hosted_count,
            firm_count,
        )
        self.library_path, self.start_time = self.directory + "/preload.so", time.monotonic()
        self.generator, self.proxy, self.numbers = random.Random(options.seed), Proxy(options.seed), itertools.count(1)
        self.host_process: subprocess.Popen[bytes] | None = None
        self.nodes: list[Node] = []
        self.peers: dict[int, list[int]] = collections.defaultdict(list)
        self.trustline_ids: dict[tuple[int, int], str] = {}
        self.counts: collections.Counter[str] = collections.Counter()
        self.record: dict[str, Any] = collections.defaultdict(
            list, scenario=options.scenario, seed=options.seed, counts=self.counts
        )
        # The next fault of these firms waits for their event, and that of any other for a reservation.
        self.fault_triggers: dict[int, threading.Event] = {}
        self.clock_offset, self.is_clearing, self.is_stopped = 0, True, False

    def get_time(self) -> float:
        return round(time.monotonic() - self.start_time, 3)

    def log_event(self, *values: Any) -> None:
        print(f"[{self.get_time():7.1f}]", *values, flush=True)

    def record_observation(self, promise: str, expected: Any, actual: Any, context: Any) -> None:
        """Record a pair of values that promises.py compares."""
        self.record["observations"].append(
            {"promise": promise, "expected": expected, "actual": actual, "context": context, "time": self.get_time()}
        )
        if expected != actual:
            self.log_event("MISMATCH", promise, expected, actual, context)

    def run_host_command(self, *arguments: str, phrase: str = "") -> None:
        result = subprocess.run(
            [self.program, "host", *arguments, "--host-directory", self.directory + "/host"],
            capture_output=True,
            text=True,
            timeout=200,
            stdin=subprocess.DEVNULL,
            check=False,
            env={**os.environ, **({"SINBROOK_RECOVERY_PHRASE": phrase} if phrase else {})},
        )
        if result.returncode:
            raise RuntimeError(f"host {arguments}: exit status {result.returncode}: {result.stderr}")

    def start_host(self) -> None:
        assert not self.is_stopped
        with open(self.directory + "/host.log", "a") as log_file:
            self.host_process = subprocess.Popen(
                [self.program, "host", "run", "--host-directory", self.directory + "/host"],
                stdout=log_file,
                stderr=log_file,
            )

    def start_nodes(self) -> None:
        source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "preload.c")
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O1", source_path, "-o", self.library_path, "-ldl", "-lpthread"], check=True
        )
        if self.hosted_count:
            port = self.base_port
            self.run_host_command(
                "init",
                "--listen-address",
                f"127.0.0.1:{port}",
                "--https-address",
                f"127.0.0.1:{port + 1}",
                "--advertised-address",
                f"127.0.0.1:{port + 2}",
                "--first-api-address",
                f"127.0.0.1:{port + 100}",
            )
            self.proxy.add_listener(port + 2, port, HOST_INDEX)
            self.start_host()
            wait_until(lambda: os.path.exists(self.directory + "/host/self-signed.pem"), 60)
        self.nodes += [
            (HostedNode if index < self.hosted_count else Node)(self, index) for index in range(self.firm_count)
        ]
        for node in self.nodes[self.hosted_count :] if self.uses_proxy else []:
            self.proxy.add_listener(node.port + 2, node.port, node.index)
        for node in self.nodes[: self.hosted_count]:
            node.create_firm()
        map_parallel(lambda node: node.create_firm(), self.nodes[self.hosted_count :])
        for node in self.nodes:
            node.key = node.call_api("GET", "/v1/status")["public_key"]
            node.phrase = node.call_api("POST", "/v1/recovery/phrase")["recovery_phrase"]

    def stop_nodes(self) -> None:
        self.is_stopped = True
        for node in self.nodes:
            node.stop_process()
        if self.host_process:
            self.host_process.kill()
            self.host_process.wait()

    def generate_edges(self, edge_count: int) -> list[tuple[int, int]]:
        """Return (creditor, debtor) pairs: a ring and random chords."""
        edges = [(index, (index + 1) % self.firm_count) for index in range(self.firm_count)]
        while len(edges) < edge_count:
            first, second = self.generator.sample(range(self.firm_count), 2)
            if (first, second) not in edges and (second, first) not in edges:
                edges.append((first, second))
        return edges

    def open_trustlines(self, limits: dict[tuple[int, int], int]) -> None:
        """limits maps (creditor, debtor) to cents, and has both directions of each trustline."""
        for first, second in limits:
            self.peers[first].append(second)

        def open_side(node: Node) -> None:
            items = [
                {
                    "peer_key": self.nodes[peer].key,
                    "address": self.nodes[peer].address,
                    "granted_limit": format_amount(limits[node.index, peer]),
                    "accepted_limit": format_amount(limits[peer, node.index]),
                    "daily_approval_limit": "1000000000000",
                }
                for peer in self.peers[node.index]
            ]
            for peer, item in zip(
                self.peers[node.index],
                node.call_api("POST", "/v1/trustlines/batch", {"items": items})["items"],
                strict=True,
            ):
                self.trustline_ids[node.index, peer] = item["trustline_id"]

        map_parallel(open_side, self.nodes)
        self.record["limits"] = {f"{first} {second}": cents for (first, second), cents in limits.items()}
        self.wait_until_healed(True)

    def get_path(self, index: int, peer: int) -> str:
        return f"/v1/trustlines/{self.trustline_ids[index, peer]}"

    def get_date(self, day_offset: int = 0) -> str:
        return str(
            datetime.datetime.fromtimestamp(
                time.time() + self.clock_offset + day_offset * DAY_SECONDS, datetime.UTC
            ).date()
        )

    def advance_clocks(self, second_of_day: int) -> None:
        """Advance every node's clocks to the next time that is second_of_day after 00:00 UTC."""
        self.clock_offset += int(second_of_day - time.time() - self.clock_offset) % DAY_SECONDS
        for node in self.nodes:
            node.control[ELAPSED_SECONDS] = self.clock_offset
        map_parallel(lambda node: node.send_request("GET", "/health", timeout=0.5), self.nodes)

    def set_clearing(self, is_enabled: bool) -> None:
        self.is_clearing = is_enabled
        map_parallel(lambda node: node.call_api("PUT", "/v1/clearing", {"enabled": is_enabled}), self.nodes)

    def has_reservation(self, indexes: Iterable[int]) -> bool:
        return any(
            self.nodes[index].send_request("GET", "/v1/status", timeout=2)[1].get("reservation_count")
            for index in indexes
        )

    def get_proxy_index(self, index: int) -> int:
        return HOST_INDEX if index < self.hosted_count else index

    def inject_fault(self, fault: str, index: int, duration: float, seed: float) -> None:
        node, generator = self.nodes[index], random.Random(seed)
        self.counts["fault " + fault] += 1
        self.counts["faults"] += 1
        if trigger := self.fault_triggers.get(index):
            self.counts["faults during a request"] += trigger.wait(6)
            time.sleep(generator.random() * generator.choice([0.02, 0.1, 0.3]))
        elif wait_until(lambda: self.has_reservation([index]), generator.choice([0, 3, 3]), 0.01):
            self.counts["faults beside an open reservation"] += 1
        self.log_event("fault", fault, node.name, duration)
        if fault in LINK_FAULTS:
            peers = self.peers[index] if fault not in ("cut", "one_way") else [generator.choice(self.peers[index])]

            directions = {(self.get_proxy_index(index), self.get_proxy_index(peer)) for peer in peers}
            directions |= set() if fault == "one_way" else {(second, first) for first, second in directions}
            self.proxy.modes.update(
                dict.fromkeys(directions, "cut" if fault in ("one_way", "reset", "isolate") else fault)
            )
            time.sleep(0.2 if fault == "reset" else duration + 0.5)
            for direction in directions:
                if fault == "reset":
                    self.proxy.reset_link(set(direction))
                self.proxy.modes.pop(direction, None)
        elif fault == "pause":
            node.send_signal(signal.SIGSTOP)
            time.sleep(duration + 0.5)
            node.send_signal(signal.SIGCONT)
        elif fault == "slow_disk":
            node.control[SYNC_DELAY_MICROSECONDS] = generator.choice([200000, 1500000])
            time.sleep(duration)
            node.control[SYNC_DELAY_MICROSECONDS] = 2000
        elif fault == "wrong_clock":
            node.control[CLOCK_ERROR_SECONDS] = generator.choice([-1, 1]) * generator.choice(
                [90, 4000, 3 * DAY_SECONDS, 400 * DAY_SECONDS]
            )
            time.sleep(duration + 0.5)
            node.stop_process()
            node.control[CLOCK_ERROR_SECONDS] = 0
            node.start_process()
        elif fault == "weekend":
            node.stop_process()
            for hour in (18, 6, 18, 6, 18, 6):
                time.sleep(1)
                self.advance_clocks(hour * 3600)
            node.start_process()
        elif fault == "host_kill":
            assert self.host_process
            self.host_process.send_signal(generator.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            self.host_process.wait()
            time.sleep(duration)
            self.start_host()
        else:
            if fault == "failed_sync" and node.process:
                node.control[IS_SYNC_FAILING] = 1
                wait_until(node.has_exited, 3)
            node.stop_process(signal.SIGTERM if fault == "term" else signal.SIGKILL)
            node.control[IS_SYNC_FAILING] = 0
            if fault in ("power_loss", "torn_power_loss", "failed_sync") and index >= self.hosted_count:
                node.drop_unsynced_writes(0 if fault == "power_loss" else 0.5, generator)
            if fault in DISK_FAULTS:
                node.loss_count += 1
                loss = {"firm": index, "time": self.get_time(), "fault": fault}
                self.record["disk_losses"].append(loss)
                node.replace_disk(fault, generator)
                loss["time"] = self.get_time()
            time.sleep(duration)
            node.start_process()
            if generator.random() < 0.3:
                self.counts["kills during a catch-up"] += 1
                time.sleep(generator.random() * 0.3)
                node.stop_process()
                node.start_process()

    def inject_faults(self, plan: list[tuple[str, int]], durations: list[float]) -> None:
        arguments = [(fault, index, self.generator.choice(durations), self.generator.random()) for fault, index in plan]
        map_parallel(lambda values: self.inject_fault(*values), arguments)

    def repeat_owner_decisions(self) -> None:
        """Confirm each restore and approve each blocked key, so that the run can continue after a recorded stall."""
        self.set_clearing(self.is_clearing)
        for node in self.nodes:
            for item in node.list_items("/v1/trustlines"):
                if item["block"]:
                    self.approve_key(node, self.nodes[int(item["peer_name"][1:])])

    def approve_key(self, node: Node, peer: Node) -> None:
        key = peer.call_api("GET", "/v1/key")["signing_key"]
        node.call_api("PUT", self.get_path(node.index, peer.index) + "/signing-key", {"signing_key": key})

    def wait_until_healed(self, needs_empty_outbox: bool) -> None:
        """Wait until every trustline is synced, and every earlier reservation is settled. Record both durations."""

        def is_synced(node: Node) -> bool:
            if node.has_exited():
                self.record_observation(
                    "no crash",
                    "running",
                    f"exit status {node.process and node.process.returncode}",
                    [node.name, Path(node.log_path).read_text()[-600:]],
                )
                node.start_process()
            status = node.call_api("GET", "/v1/status")
            return bool(
                status["synced_count"] == status["open_count"] == len(self.peers[node.index])
                and not (needs_empty_outbox and status["pending_count"])
                and (not node.loss_count or node.call_api("GET", "/v1/recovery")["state"] == "running")
            )

        start_time = time.monotonic()
        pending_nodes = list(self.nodes)

        def update_pending_nodes() -> bool:
            pending_nodes[:] = [node for node in pending_nodes if not is_synced(node)]
            return not pending_nodes and all(map(is_synced, self.nodes))

        if not wait_until(update_pending_nodes, HEAL_TIMEOUT_SECONDS, 0.2):
            self.record["stalls"].append(str([node.describe_stall() for node in self.nodes if not is_synced(node)]))
            self.log_event("STALL", self.record["stalls"][-1])
            self.repeat_owner_decisions()
            if not wait_until(update_pending_nodes, 30, 0.2):
                raise StallError("the owners' confirmations did not end the last stall within 30 s")
        synced_time = time.monotonic()

        lifts = {node: node.list_open_lifts() for node in self.nodes}
        is_resolved = wait_until(
            lambda: not any(ids and ids & node.list_open_lifts() for node, ids in lifts.items()),
            HEAL_TIMEOUT_SECONDS,
            0.3,
        )
        self.record["heals"].append(
            {
                "sync_seconds": round(synced_time - start_time, 1),
                "resolve_seconds": round(time.monotonic() - synced_time, 1),
                "is_resolved": is_resolved,
                "time": self.get_time(),
            }
        )
        self.log_event("healed", self.record["heals"][-1])

    def is_all_final(self) -> bool:
        return all(item["provisional"] == "0.00" for node in self.nodes for item in node.list_items("/v1/trustlines"))

    def record_final_state(self) -> None:
        """Stop clearing, pass a cut-off, and read the logs and reports of both ends of each trustline."""
        self.set_clearing(False)
        self.wait_until_healed(True)
        for _ in range(0 if self.hosted_count else 2):
            wait_until(lambda: not self.has_reservation(range(self.firm_count)), 60)
            wait_until(self.is_all_final, 2, 0.5)
            self.advance_clocks(6 * 3600)
            self.advance_clocks(5 * 3600)
            self.wait_until_healed(True)
        if not self.hosted_count and not wait_until(self.is_all_final, HEAL_TIMEOUT_SECONDS, 0.5):
            raise StallError(f"an amount is provisional {HEAL_TIMEOUT_SECONDS} s after its cut-off")

        def list_heads() -> list[list[tuple[str, str]]]:
            return [
                [(item["head_hash"], item["reserved"]) for item in node.list_items("/v1/trustlines")]
                for node in self.nodes
            ]

        for _ in range(10):
            heads = list_heads()
            time.sleep(2.5)
            state = map_parallel(self.read_firm_state, self.nodes)
            if heads == list_heads():
                self.record["firms"] = state
                return
        raise StallError("the logs still changed 25 s after `clearing off`")

    def read_firm_state(self, node: Node) -> dict[str, Any]:
        feed, cursor = [], ""
        while True:
            page = node.call_api("GET", "/v1/changes?limit=1000" + (f"&cursor={cursor}" if cursor else ""))
            feed += [[item["peer_name"], item["entry"]["sequence"], item["entry"]["hash"]] for item in page["items"]]
            cursor = page["next_cursor"]
            if not page["has_more"]:
                break
        return {
            "logs": {
                str(peer): node.list_items(self.get_path(node.index, peer) + "/entries")
                for peer in self.peers[node.index]
            },
            "feed": feed,
            **{
                name: node.list_items("/v1/" + name)
                for name in ("trustlines", "refusals", "splits", "notices", "invoices")
            },
        }

    def record_log_messages(self) -> None:
        for path in glob.glob(self.directory + "/*.log"):
            text = Path(path).read_text(errors="replace")
            self.record_observation("no crash", [], re.findall(r".*panicked.*\n?.*", text)[:2], os.path.basename(path))
            for line in re.findall(r"(?:WARN|ERROR) (.*)", text):
                self.counts["log: " + re.sub(r"[0-9a-f]{16,}|\d+|/\S+", "", line)[:120]] += 1
