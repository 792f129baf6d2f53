"""Upgrades a running network one node at a time under invoice load, and checks the logs against the answers."""

import argparse
import graphlib
import http.client
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import urllib.error
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from pathlib import Path

from nodes import (
    CheckError,
    Json,
    Node,
    delay_syncs,
    open_trustline,
    print_result,
    read_statuses,
    wait_until,
    wait_until_settled,
)

INVOICES_PER_SECOND = 15
# An invoice stalls if it is booked this long after both ends were last running.
STALL_SECONDS = 30
CLEARING_TIMEOUT_SECONDS = 300
DOWNTIME_SECONDS = 0.5
BACKLOG_INVOICES_PER_NODE = 20
# These are upgraded only after the others have cleared their debt.
LATE_NODE_COUNT = 3


@dataclass
class Invoice:
    creditor: Node
    debtor: Node
    number: str
    amount: Decimal
    submitted_at: float
    answer: str = "none"


class Network:
    """Firms on a ring, each with a trustline to its three successors. Debt mostly runs along the ring."""

    def __init__(self, program: Path, directory: Path, node_count: int, base_port: int, seed: int) -> None:
        self.nodes = [Node(program, directory, f"firm{index}", base_port + 2 * index) for index in range(node_count)]
        self.edges = [
            (node, self.nodes[(index + step) % node_count])
            for index, node in enumerate(self.nodes)
            for step in (1, 2, 3)
        ]
        self.random, self.load_random = random.Random(seed), random.Random(-seed - 1)
        self.trustline_ids: dict[tuple[str, str], str] = {}
        self.invoices: list[Invoice] = []
        self.upgraded_at: dict[str, float] = {}
        self.open_lift_stop_count = 0

    def start(self) -> None:
        for node in self.nodes:
            node.start()
        for edge in self.edges:
            open_trustline(*edge)
        for node in self.nodes:
            self.trustline_ids |= {(node.name, name): view["id"] for name, view in node.get_trustlines().items()}

    def submit_invoice(self, invoice: Invoice) -> None:
        """Repeats the request until the node answers it, as docs/api.md asks of a client."""
        trustline_id = self.trustline_ids[invoice.creditor.name, invoice.debtor.name]
        body = {"trustline_id": trustline_id, "number": invoice.number, "amount": str(invoice.amount)}
        while time.time() < invoice.submitted_at + 120:
            try:
                invoice.answer = invoice.creditor.send_request("invoices", body)["state"]
                return
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, urllib.error.HTTPError) and error.code != 503:
                    invoice.answer = str(error)
                    return
                time.sleep(0.2)

    def create_invoice(self) -> Invoice:
        creditor, debtor = self.load_random.choice(self.edges)[:: -1 if self.load_random.random() < 0.15 else 1]
        amount = Decimal(self.load_random.randint(10_000, 90_000)) / 100
        self.invoices.append(Invoice(creditor, debtor, f"I{len(self.invoices)}", amount, time.time()))
        return self.invoices[-1]

    @contextmanager
    def run_load(self) -> Iterator[None]:
        load_end = threading.Event()

        def submit_invoices() -> None:
            while not load_end.wait(1 / INVOICES_PER_SECOND):
                executor.submit(self.submit_invoice, self.create_invoice())

        with ThreadPoolExecutor(64) as executor:
            executor.submit(submit_invoices)
            try:
                yield
            finally:
                load_end.set()

    def switch_clearing(self, is_enabled: bool) -> None:
        with ThreadPoolExecutor(len(self.nodes)) as executor:
            list(executor.map(lambda node: node.switch_clearing(is_enabled), self.nodes))

    def list_old_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.name not in self.upgraded_at]

    def find_reserving_old_node(self) -> Node | None:
        old_nodes = self.list_old_nodes()
        counts = [status["reservation_count"] for status in read_statuses(old_nodes)]
        reserving_nodes = [node for node, count in zip(old_nodes, counts, strict=True) if count]
        return self.random.choice(reserving_nodes) if reserving_nodes else None

    def upgrade_node(self, node: Node, program: Path) -> None:
        """SIGKILL and SIGTERM alternate."""
        self.open_lift_stop_count += node.get_status()["reservation_count"] > 0
        node.stop(signal.SIGTERM if len(self.upgraded_at) % 2 else signal.SIGKILL)
        time.sleep(DOWNTIME_SECONDS)
        node.program = program
        node.start()
        self.upgraded_at[node.name] = time.time()

    def read_logs(self) -> dict[tuple[str, str], list[Json]]:
        return {
            (node.name, peer.name): node.list_items(f"trustlines/{self.trustline_ids[node.name, peer.name]}/entries")
            for node, peer in self.edges
        }

    def get_cyclic_debt(self) -> Decimal:
        """Returns what a greedy solver can still cancel among the upgraded nodes."""
        views = {node.name: node.get_trustlines() for node in self.nodes if node.name in self.upgraded_at}
        debts = {(name, peer): Decimal(view["balance"]) for name in views for peer, view in views[name].items()}
        return cancel_cycles(debts)

    def wait_until_cleared(self) -> float:
        """Returns the seconds until 90% of the present cyclic debt among the upgraded nodes is cancelled."""
        started_at, initial_debt = time.monotonic(), self.get_cyclic_debt()
        if not initial_debt:
            raise CheckError("the upgraded nodes have no cyclic debt")
        while (debt := self.get_cyclic_debt()) > initial_debt / 10:
            if time.monotonic() > started_at + CLEARING_TIMEOUT_SECONDS:
                old_count = len(self.list_old_nodes())
                raise CheckError(f"with {old_count} old nodes, {debt} of the cyclic debt of {initial_debt} remains")
            time.sleep(2)
        return time.monotonic() - started_at

    def check_invoices(self) -> tuple[list[str], float]:
        """Returns the problems, and the longest time until an invoice was booked while both of its ends ran."""
        booked: dict[str, list[Json]] = {}
        for entries in self.read_logs().values():
            for entry in entries:
                if entry["kind"] == "invoice":
                    booked.setdefault(entry["number"], []).append(entry)
        problems, longest_delay = [], 0.0
        for invoice in self.invoices:
            entries = booked.pop(invoice.number, [])
            contents = [(entry["creditor"], Decimal(entry["amount"])) for entry in entries]
            if invoice.answer not in ("saved", "queued") or contents != [(invoice.creditor.name, invoice.amount)]:
                problems.append(f"{invoice.number} was answered {invoice.answer}, and the logs have {contents}")
                continue
            booked_at = datetime.fromisoformat(entries[0]["booked_at"]).timestamp()
            restarts = [self.upgraded_at[node.name] for node in (invoice.creditor, invoice.debtor)]
            delay = booked_at - max([invoice.submitted_at, *(moment for moment in restarts if moment < booked_at)])
            longest_delay = max(longest_delay, delay)
            if delay > STALL_SECONDS:
                problems.append(f"{invoice.number} of {invoice.creditor.name} was booked after {delay:.0f} s")
        return problems + [f"no client has sent {number}" for number in booked], longest_delay

    def check_net_positions(self) -> Iterator[str]:
        for node in self.nodes:
            expected = sum(item.amount * ((item.creditor is node) - (item.debtor is node)) for item in self.invoices)
            if (position := node.get_net_position()) != expected:
                yield f"the net position of {node.name} is {position}, and its invoices add up to {expected}"
            for list_name in "splits", "refusals":
                yield from (f"{node.name} has {item} in {list_name}" for item in node.list_items(list_name))


def cancel_cycles(debts: dict[tuple[str, str], Decimal]) -> Decimal:
    cancelled = Decimal()
    while True:
        sorter: graphlib.TopologicalSorter[str] = graphlib.TopologicalSorter()
        for (creditor, debtor), amount in debts.items():
            if amount > 0:
                sorter.add(debtor, creditor)
        try:
            sorter.prepare()
            return cancelled
        except graphlib.CycleError as error:
            edges = list(zip(error.args[1], error.args[1][1:], strict=False))
        amount = min(debts[edge] for edge in edges)
        for edge in edges:
            debts[edge] -= amount
            cancelled += amount


def run_upgrade(network: Network, new_program: Path) -> tuple[list[str], str]:
    # During trade, lifts start only every few minutes. So a backlog and slow disks provide the open ones.
    network.switch_clearing(False)
    for _ in range(BACKLOG_INVOICES_PER_NODE * len(network.nodes)):
        network.submit_invoice(network.create_invoice())
    with ExitStack() as slow_disks:
        slow_disks.enter_context(delay_syncs(network.nodes[::3]))
        network.switch_clearing(True)
        wait_until("a lift is open", network.find_reserving_old_node)
        with network.run_load():
            while len(old_nodes := network.list_old_nodes()) > LATE_NODE_COUNT:
                if (node := network.find_reserving_old_node()) is None:
                    slow_disks.close()
                network.upgrade_node(node or network.random.choice(old_nodes), new_program)
    mixed_seconds = network.wait_until_cleared()
    with network.run_load():
        for node in network.list_old_nodes():
            network.upgrade_node(node, new_program)
    final_seconds = network.wait_until_cleared()
    network.switch_clearing(False)
    wait_until_settled(network.nodes)
    problems, longest_delay = network.check_invoices()
    if not network.open_lift_stop_count:
        problems.append("no node had an open lift at its stop")
    queued_count = sum(invoice.answer == "queued" for invoice in network.invoices)
    return [*problems, *network.check_net_positions()], (
        f"{len(network.invoices)} invoices, {queued_count} queued, longest delay {longest_delay:.1f} s, "
        f"{network.open_lift_stop_count} stops with an open lift, "
        f"90% cleared after {mixed_seconds:.0f} s beside {LATE_NODE_COUNT} old nodes and after {final_seconds:.0f} s without"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("new_program", type=Path)
    parser.add_argument("--node-count", type=int, default=36)
    parser.add_argument("--base-port", type=int, default=22000, help="the first of two ports for each node")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="rolling-upgrade-"))
    network = Network(options.old_program, directory, options.node_count, options.base_port, options.seed)
    try:
        network.start()
        problems, summary = run_upgrade(network, options.new_program)
    except (CheckError, OSError) as error:
        problems, summary = [str(error)], "incomplete"
    finally:
        for node in network.nodes:
            node.stop()
    print_result(f"{options.old_program.name}: rolling upgrade of {options.node_count} nodes, {summary}", problems)
    if problems:
        print(f"The directories and logs are in {directory}")
    else:
        shutil.rmtree(directory)
    return bool(problems)


if __name__ == "__main__":
    sys.exit(main())
