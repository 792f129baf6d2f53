"""Typed documents under faults: P1 to P5, restores, the cut-off, recovery from partners, and hosted firms."""

import random
import signal
import threading
import time
from typing import Any

from circulation import compute_circulation
from common import (
    HEAL_TIMEOUT_SECONDS,
    StallError,
    format_amount,
    get_error_code,
    map_parallel,
    parse_amount,
    parse_total_debt,
    wait_until,
)
from network import DISK_FAULTS, LINK_FAULTS, PROCESS_FAULTS, Network


class TradeScenario:
    def __init__(self, options: Any) -> None:
        self.options, self.is_large, self.is_hosted = options, options.scenario == "large", options.scenario == "hosted"
        firm_count = 96 if self.is_large else 12
        self.network = Network(
            options, firm_count, 7 * self.is_hosted, uses_proxy=not self.is_large, tracks_syncs=not self.is_large
        )
        self.generator, self.record = self.network.generator, self.network.record
        self.edges = self.network.generate_edges(firm_count * (4 if self.is_large else 3))
        self.stop_event, self.load_event = threading.Event(), threading.Event()

    def send_documents(
        self, issuer: int, peer: int, bodies: list[dict[str, Any]], is_protected: bool = False
    ) -> list[str]:
        """Post bodies in one request, and record each result. is_protected marks documents that a holder will have before any disk loss."""
        items = [{"trustline_id": self.network.trustline_ids[issuer, peer], **body} for body in bodies]
        start_time = self.network.get_time()
        path, payload = ("/v1/documents/batch", {"items": items}) if len(items) > 1 else ("/v1/documents", items[0])
        status, answer = self.network.nodes[issuer].send_request("POST", path, payload, 5)
        results = [
            get_error_code(status, item) or f"{item['state']} {item['effect']}"
            for item in answer.get("items", [answer] * len(items))
        ]
        for body, result in zip(bodies, results, strict=True):
            self.record["attempts"].append(
                {
                    "issuer": issuer,
                    "peer": peer,
                    "body": body,
                    "result": result,
                    "start": start_time,
                    "end": self.network.get_time(),
                    "is_protected": is_protected,
                }
            )
        return results

    def build_document(self, generator: random.Random, kind: str = "invoice") -> dict[str, Any]:
        cents = int(generator.lognormvariate(10.5, 1)) // (1 if kind == "invoice" else 3) + 1
        return {
            "kind": kind,
            "number": f"N{next(self.network.numbers)}",
            "amount": format_amount(cents),
            **({"decision": "record"} if kind == "payment" else {}),
        }

    def run_client(self, seed: int) -> None:
        generator = random.Random(seed)
        while not self.stop_event.wait(0.15):
            issuer, peer = generator.choice(self.edges)[:: -1 if generator.random() < 0.12 else 1]
            draw = generator.random()
            if draw < 0.25:
                status, body = self.network.nodes[issuer].send_request(
                    "GET", self.network.get_path(issuer, peer), timeout=3
                )
                if status == 200:
                    self.record["heads"].append(
                        [
                            issuer,
                            peer,
                            body["entry_count"],
                            body["head_hash"],
                            parse_total_debt(body),
                            self.network.get_time(),
                            parse_amount(body["balance"]),
                        ]
                    )
            elif not self.load_event.is_set():
                continue
            elif draw < 0.75:
                self.send_documents(
                    issuer,
                    peer,
                    [self.build_document(generator, generator.choice(["invoice"] * 6 + ["credit_note", "payment"]))],
                )
            elif draw < 0.8:
                self.send_documents(
                    issuer, peer, [self.build_document(generator) for _ in range(generator.randint(2, 8))]
                )
            elif draw < 0.81:
                self.network.nodes[issuer].send_request(
                    "POST", self.network.get_path(issuer, peer) + "/finalize", timeout=3
                )
            elif attempts := [attempt for attempt in self.record["attempts"][-60:] if not attempt["is_protected"]]:
                attempt = generator.choice(attempts)
                self.send_documents(attempt["issuer"], attempt["peer"], [attempt["body"]])

    def post_backlog(self) -> None:
        batches = [
            (*edge, [self.build_document(self.generator) for _ in range(self.generator.randint(1, 8))])
            for edge in self.edges
        ]
        map_parallel(lambda arguments: self.send_documents(*arguments), batches)

    def choose_faults(self, allows_disk_fault: bool) -> list[tuple[str, int]]:
        victims = self.generator.sample(range(self.network.firm_count), self.generator.choice([1, 2, 3, 5]))
        faults = (
            ["kill", "term", "pause", "slow_disk"]
            if self.is_large
            else LINK_FAULTS + PROCESS_FAULTS + ["kill", "power_loss"]
        )
        plan = [(self.generator.choice(faults), victim) for victim in victims]
        if allows_disk_fault and self.generator.random() < 0.55:
            plan[0] = (self.generator.choice(DISK_FAULTS), victims[0])
        elif self.is_hosted and self.generator.random() < 0.5:
            plan = [("host_kill", 0)] + [item for item in plan if item[1] >= self.network.hosted_count]
        elif allows_disk_fault and self.options.scenario == "trade" and self.generator.random() < 0.4:
            plan[0] = (self.generator.choice(["wrong_clock", "weekend"]), victims[0])
        return plan

    def run_fault_round(self, round_index: int) -> None:
        network, plan = self.network, self.choose_faults(True)
        victim = network.nodes[plan[0][1]]
        if plan[0][0] in DISK_FAULTS and (not victim.snapshot or self.generator.random() < 0.5):
            victim.save_snapshot()
        self.load_event.clear()
        network.set_clearing(False)
        if not self.is_hosted and round_index % 3 == 0:
            network.advance_clocks(20 * 3600)
        self.post_backlog()
        if not self.is_hosted and round_index % 3 == 2:
            network.advance_clocks(24 * 3600 - self.generator.randint(2, 6))
        network.set_clearing(True)
        wait_until(lambda: network.has_reservation([victim.index]), 8, 0.01)
        self.load_event.set()
        time.sleep(self.generator.random() * 0.6)
        network.inject_faults(plan, [0, 0.3, 2, 5, 9])
        self.wait_until_healed()

    def wait_until_healed(self) -> None:
        self.load_event.clear()
        self.network.wait_until_healed(True)
        self.load_event.set()

    def run_recovery_round(self) -> None:
        """Queue and withdraw documents for a stopped peer, store the record, lose the disk, and compare the owner's decisions."""
        network = self.network
        self.load_event.clear()
        node = self.generator.choice([node for node in network.nodes if len(network.peers[node.index]) > 3])
        peer = network.nodes[self.generator.choice([index for index in network.peers[node.index]])]
        if peer.index < network.hosted_count:
            return
        node.save_snapshot()
        network.wait_until_healed(True)
        peer.stop_process()
        wait_until(lambda: not node.call_api("GET", network.get_path(node.index, peer.index))["connected"], 30)
        bodies = [self.build_document(self.generator) for _ in range(4)]
        self.send_documents(node.index, peer.index, bodies, is_protected=True)
        for item in node.list_items("/v1/outbox"):
            if (
                item["number"] == bodies[1]["number"]
                and node.send_request("DELETE", f"{network.get_path(node.index, peer.index)}/outbox/{item['id']}")[0]
                == 204
            ):
                self.record["withdrawals"].append([node.index, peer.index, item["number"]])
        account_code = f"C-{next(network.numbers)}"
        node.call_api("PUT", network.get_path(node.index, peer.index) + "/account-code", {"account_code": account_code})
        node.call_api("PUT", "/v1/clearing", {"enabled": False})
        if not wait_until(node.store_record, HEAL_TIMEOUT_SECONDS, 1):
            raise StallError(f"no holder stored the record of {node.name} within {HEAL_TIMEOUT_SECONDS} s")
        fault = self.generator.choice(DISK_FAULTS + ["phrase"] * 2)
        network.inject_fault(fault, node.index, 0, self.generator.random())
        time.sleep(self.generator.choice([0, 3]))
        peer.start_process()
        network.wait_until_healed(True)
        actual = [
            node.call_api("GET", "/v1/clearing")["enabled"],
            node.call_api("GET", network.get_path(node.index, peer.index))["account_code"],
        ]
        network.record_observation(
            "recovery", [False, account_code], actual, [node.name, fault, "clearing switch and account code"]
        )
        # Refusals are only in backups, so they are read before a later disk loss.
        self.record["seen_refusals"] += [[node.index, item["number"]] for item in node.list_items("/v1/refusals")]
        network.set_clearing(True)

    def read_balances(self) -> list[list[int]]:
        return [
            [node.index, int(item["peer_name"][1:]), parse_amount(item["balance"])]
            for node in self.network.nodes
            for item in node.list_items("/v1/trustlines")
            if parse_amount(item["balance"]) > 0
        ]

    def wait_for_clearing(self, debts: list[list[int]], timeout: float) -> None:
        """Wait until 90% of the maximum circulation of debts is cancelled, and record the result."""
        optimum, total, start_time = compute_circulation(debts), sum(debt[2] for debt in debts), time.monotonic()

        def read_cleared_amount() -> int:
            return total - sum(debt[2] for debt in self.read_balances())

        wait_until(lambda: read_cleared_amount() * 10 >= optimum * 9, min(600, timeout), 2)
        cleared, seconds = read_cleared_amount(), round(time.monotonic() - start_time, 1)
        self.record["clearings"].append({"debts": debts, "cleared": cleared, "seconds": seconds})
        self.network.log_event("cleared", cleared, "of", optimum, "in", seconds)

    def get_clearing_timeout(self) -> float:
        return float(self.options.duration + 150 - self.network.get_time())

    def measure_clearing(self) -> None:
        """Post a backlog, and inject faults into its clearing."""
        network = self.network
        self.load_event.clear()
        network.set_clearing(False)
        self.post_backlog()
        network.wait_until_healed(True)
        debts = self.read_balances()
        network.set_clearing(True)
        wait_until(lambda: network.has_reservation(range(4)), 10, 0.02)
        network.inject_faults(self.choose_faults(False), [0.3, 2, 5])
        network.wait_until_healed(True)
        self.wait_for_clearing(debts, self.get_clearing_timeout())

    def run_steady_trade(self, duration: float) -> None:
        """Keep invoicing, so that the batch period grows, while nodes restart. Then stop, and measure the clearing."""
        end_time = time.monotonic() + duration
        self.load_event.set()
        while time.monotonic() < end_time:
            plan = self.choose_faults(True)
            if plan[0][0] in DISK_FAULTS:
                self.network.nodes[plan[0][1]].save_snapshot()
            time.sleep(2)
            self.network.inject_faults(plan, [0, 0.3, 2, 5])
            self.network.wait_until_healed(False)
        self.load_event.clear()
        self.network.wait_until_healed(True)
        self.wait_for_clearing(self.read_balances(), self.get_clearing_timeout())

    def run_double_loss_round(self) -> None:
        """Store the records of both ends of a trustline, and lose both disks."""
        network = self.network
        edges = [edge for edge in self.edges if all(len(network.peers[end]) > 2 for end in edge)]
        nodes = [network.nodes[end] for end in self.generator.choice(edges)]
        self.load_event.clear()
        network.set_clearing(False)
        network.wait_until_healed(True)
        time.sleep(3)
        path = network.get_path(nodes[0].index, nodes[1].index)
        expected = nodes[0].call_api("GET", path)["head_hash"]
        is_stored = all(node.store_record() for node in nodes)
        # An entry after the records would be lost, as documented, so the round needs a trustline that stays idle.
        nodes[1].send_signal(signal.SIGSTOP)
        item = nodes[0].call_api("GET", path)
        if not is_stored or (item["head_hash"], item["reserved"], item["pending_count"]) != (expected, "0.00", 0):
            nodes[1].send_signal(signal.SIGCONT)
            return network.set_clearing(True)
        for node in nodes:
            node.stop_process()
        network.inject_faults(
            [(self.generator.choice(["phrase", "empty_ledger"]), node.index) for node in nodes], [0, 2]
        )
        network.wait_until_healed(True)
        hashes = [entry["hash"] for entry in nodes[1].list_items(path + "/entries")]
        network.record_observation("recovery", True, expected in hashes, [node.name for node in nodes] + ["both ends"])
        network.set_clearing(True)

    def run_key_round(self) -> None:
        """Under load, move a hosted firm by an export and an import, or replace another firm's key. Its partners approve."""
        network = self.network
        node = self.generator.choice(network.nodes[: network.hosted_count or network.firm_count])
        network.counts["replaced keys"] += 1
        network.log_event("new key", node.name)
        self.load_event.set()
        self.post_backlog()
        wait_until(lambda: network.has_reservation([node.index]), 5, 0.01)
        node.replace_key()
        for peer in network.peers[node.index]:
            network.approve_key(network.nodes[peer], node)
        self.wait_until_healed()

    def run_scenario(self) -> None:
        network = self.network
        network.start_nodes()
        limits = {}
        for creditor, debtor in self.edges:
            limits[creditor, debtor] = self.generator.choice([10**6, 10**9, 10**9])
            limits[debtor, creditor] = self.generator.choice([0, 10**5, 10**9])
        network.open_trustlines(limits)
        clients = [
            threading.Thread(target=self.run_client, args=(self.options.seed * 100 + index,), daemon=True)
            for index in range(6)
        ]
        for client in clients:
            client.start()
        try:
            self.measure_clearing()
            if self.is_large:
                self.run_steady_trade(min(200, self.options.duration - network.get_time()))
            round_index = 0
            while not self.is_large and network.get_time() < self.options.duration - 30:
                self.run_fault_round(round_index)
                if round_index % 4 == 1:
                    self.run_recovery_round()
                elif round_index % 8 == 3:
                    self.run_key_round()
                elif round_index % 8 == 7 and not self.is_hosted:
                    self.run_double_loss_round()
                for node in network.nodes[1 : network.hosted_count]:
                    status = node.send_request("GET", "/v1/status", token=network.nodes[node.index - 1].token)[0]
                    network.record_observation(
                        "hosted isolation", False, status == 200, [node.name, "accepts another firm's token"]
                    )
                round_index += 1
            if not self.is_large:
                self.measure_clearing()
        finally:
            self.stop_event.set()
            for client in clients:
                client.join()
        network.record_final_state()
