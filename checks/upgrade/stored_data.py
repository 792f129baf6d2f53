"""Writes directories and backups with an earlier release, upgrades them, and compares what both programs show."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from decimal import Decimal
from pathlib import Path

from comparison import Record, compare_clearable_amounts, compare_list, compare_records, list_cleared_holds, record_node
from nodes import (
    CheckError,
    Node,
    delay_syncs,
    open_trustline,
    print_result,
    read_statuses,
    wait_until,
    wait_until_settled,
)
from old_workload import OPERATION_COUNT, Workload, get_day

NAMES = ["mill", "bakery", "farm", "dairy", "cafe", "kiosk"]
EDGES = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 0), (2, 0), (1, 3), (1, 0)]


class StoredData:
    """The five traders form loops. The kiosk is off when the mill queues its last invoice."""

    def __init__(self, old_program: Path, new_program: Path, directory: Path, base_port: int) -> None:
        self.old_program, self.new_program, self.directory = old_program, new_program, directory
        self.nodes = [Node(old_program, directory, name, base_port + 2 * index) for index, name in enumerate(NAMES)]
        *self.traders, self.kiosk = self.nodes
        self.records: dict[str, Record] = {}
        self.cursors: dict[str, str] = {}
        self.phrases: dict[str, str] = {}
        self.counts: Counter[str] = Counter()

    def switch_clearing(self, is_enabled: bool) -> None:
        for node in self.traders:
            node.switch_clearing(is_enabled)

    def count_committed_lifts(self) -> int:
        return sum(status["statistics"]["committed_lift_count"] for status in read_statuses(self.traders))

    def post_loop(self, number: str, amount: int) -> None:
        for creditor, debtor in EDGES[:5]:
            self.nodes[creditor].run_command("invoice", NAMES[debtor], number, amount + creditor)

    def write_directories(self, seed: int) -> None:
        mill = self.nodes[0]
        for node in self.nodes:
            node.start()
        for first, second in [*EDGES[:-1], (0, 5)]:
            open_trustline(self.nodes[first], self.nodes[second])
        edges = [(self.nodes[creditor], self.nodes[debtor]) for creditor, debtor in EDGES]
        workload = Workload(edges, self.directory / "import.csv", seed)
        self.post_loop("first", 800)
        wait_until("the earlier release commits a lift", self.count_committed_lifts)
        workload.run_operations(0)
        workload.replace_key(self.nodes[3], [self.nodes[index] for index in (1, 2, 4)])
        self.switch_clearing(False)
        wait_until_settled(self.nodes)
        workload.run_operations(OPERATION_COUNT)
        for node in self.traders:
            workload.decide_transfers(node)
        workload.issue_command(mill, "account", "bakery", "C-1")
        workload.issue_command(mill, "invite", "--granted-limit", 500, "--account-code", "C-2")
        self.kiosk.stop(signal.SIGTERM)
        mill.run_command("invoice", "kiosk", "refused", 20_000_000)
        self.kiosk.start()
        wait_until("the invoice is refused", lambda: mill.list_items("refusals"))
        wait_until_settled(self.nodes)
        self.write_backup(self.kiosk)
        self.kiosk.stop(signal.SIGTERM)
        mill.run_command("invoice", "kiosk", "queued", 7)
        for node in self.traders:
            self.records[node.name] = record_node(node)
            self.cursors[node.name] = node.send_request("changes?limit=10")["next_cursor"]
            self.counts.update({name: len(items) for name, items in self.records[node.name].items()})
            node.run_command("statement", "set-offs", "--allow-stale", "--output", self.directory / f"{node.name}.json")
            self.write_backup(node)
        self.counts["commands"] = workload.accepted_counts.total()
        self.counts["replaced keys"] = workload.accepted_counts["replace-key"]
        self.stop_nodes()
        for node in self.nodes:
            shutil.copytree(node.data_directory, self.directory / "old" / node.name)

    def write_backup(self, node: Node) -> None:
        if (result := node.try_command("recovery-phrase", "--json")).returncode == 0:
            self.phrases[node.name] = json.loads(result.stdout)["recovery_phrase"]
        node.run_command("backup", self.directory / f"{node.name}.backup")

    def stop_nodes(self) -> None:
        for node in self.nodes:
            node.send_signal(signal.SIGKILL)
        for node in self.nodes:
            node.stop()

    def reset_directories(self, program: Path) -> None:
        self.stop_nodes()
        for node in self.nodes:
            shutil.rmtree(node.data_directory, ignore_errors=True)
            shutil.copytree(self.directory / "old" / node.name, node.data_directory)
            node.program = program

    def check_directories(self) -> Iterator[str]:
        self.reset_directories(self.new_program)
        yield from self.compare_nodes()

    def check_backups(self) -> Iterator[str]:
        self.reset_directories(self.new_program)
        for node in self.nodes:
            shutil.rmtree(node.data_directory)
            os.environ["SINBROOK_RECOVERY_PHRASE"] = self.phrases.get(node.name, "")
            node.run_command("restore", self.directory / f"{node.name}.backup")
        yield from self.compare_nodes(is_restored=True)

    def compare_nodes(self, is_restored: bool = False) -> Iterator[str]:
        for node in self.traders:
            node.start()
        wait_until_settled(self.traders)
        for node in self.traders:
            # A restore ends the unused invitations, and the cursors of the feed.
            old_record: Record = self.records[node.name] | ({"invitations": []} if is_restored else {})
            differences = compare_records(old_record, record_node(node))
            yield from (f"{node.name}: {difference}" for difference in differences)
            if not is_restored:
                node.send_request(f"changes?cursor={self.cursors[node.name]}")
            command: list[str | Path] = [self.new_program, "verify", self.directory / f"{node.name}.json"]
            if (result := subprocess.run(command, check=False, capture_output=True, text=True)).returncode != 0:
                yield f"{node.name}: the old set-off statement does not verify: {result.stderr}"
        self.kiosk.start()
        if is_restored:
            self.kiosk.switch_clearing(True)
        self.switch_clearing(True)
        wait_until_settled(self.nodes)
        if (balance := self.kiosk.get_trustlines()["mill"]["balance"]) != "-7.00":
            yield f"the queued invoice of 7.00 left the kiosk with the balance {balance}"
        self.post_loop("after", 3000)
        wait_until("the new release commits a lift", self.count_committed_lifts, 150)
        wait_until("clearing ends", lambda: all(node.get_status()["idle"] for node in self.traders))
        self.switch_clearing(False)
        wait_until_settled(self.nodes)
        for node in self.traders:
            for peer_name in node.get_trustlines():
                node.run_command("finalize", peer_name)
        wait_until_settled(self.nodes)
        for index, node in enumerate(self.traders):
            yield from list_cleared_holds(self.records[node.name], node.list_items("invoices"))
            expected = sum((Decimal(view["balance"]) for view in self.records[node.name]["trustlines"]), Decimal())
            # The amounts of `post_loop`, and the queued invoice.
            expected += index - (index - 1) % len(self.traders) + (7 if index == 0 else 0)
            if (position := node.get_net_position()) != expected:
                yield f"the net position of {node.name} is {position} instead of {expected}"

    def check_attestations(self) -> Iterator[str]:
        """Follows the changelog's step for importers. An attested day must release no money that is in question."""
        for source in "typed", "bank":
            self.reset_directories(self.new_program)
            for node in self.traders:
                node.start()
            wait_until_settled(self.traders)
            for node in self.traders:
                if source == "typed":
                    node.run_command("posted-through", get_day(-1))
                else:
                    node.run_command("source", "bank", "--from", get_day(-1))
                    path = self.directory / "import.csv"
                    path.write_text(f"date,counterparty,amount,currency,text\n{get_day(-1)},Landlord,-900,EUR,Rent\n")
                    node.run_command("bank-statement", path, "--posted-through", get_day(-1), "--yes")
            wait_until_settled(self.traders)
            for node in self.traders:
                old, new = self.records[node.name], record_node(node)
                differences = compare_list("transfers", old["transfers"], new["transfers"])
                differences += compare_clearable_amounts(old, new)
                yield from (f"{node.name} with {source}: {difference}" for difference in differences)

    def count_reservations(self) -> int:
        return sum(status["reservation_count"] for status in read_statuses(self.traders))

    def check_open_lifts(self) -> Iterator[str]:
        """Kills the loop at its first reservation or commit. From 0.5.0 on, some nodes also return without an upgrade."""
        version = subprocess.check_output([self.old_program, "--version"], text=True).split()[-1]
        is_compatible = [int(part) for part in version.split(".")] >= [0, 5, 0]
        for kill_condition in self.count_reservations, self.count_committed_lifts:
            for upgraded_nodes in [self.traders, self.traders[::2]] if is_compatible else [self.traders]:
                yield from self.check_open_lift(kill_condition, upgraded_nodes)

    def check_open_lift(self, kill_condition: Callable[[], int], upgraded_nodes: list[Node]) -> Iterator[str]:
        self.reset_directories(self.old_program)
        for node in self.traders:
            node.start()
        self.post_loop("open", 3000)
        wait_until_settled(self.traders)
        positions = [node.get_net_position() for node in self.traders]
        with delay_syncs(self.traders):
            self.switch_clearing(True)
            wait_until("a lift is open", kill_condition)
            self.stop_nodes()
        for node in upgraded_nodes:
            node.program = self.new_program
        try:
            for node in self.traders:
                node.start()
        except CheckError as error:
            if "Start the previous release" not in str(error):
                raise
            # The refusal of format 1 must leave the directory as it was.
            self.stop_nodes()
            node.program = self.old_program
            node.start()
            return
        wait_until_settled(self.traders)
        self.switch_clearing(False)
        wait_until_settled(self.traders)
        for node, position in zip(self.traders, positions, strict=True):
            if node.get_net_position() != position or node.list_items("splits"):
                yield f"the net position of {node.name} is {node.get_net_position()}, and was {position}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("new_program", type=Path)
    parser.add_argument("--base-port", type=int, default=22000, help="the first of 12 ports")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="stored-data-"))
    data = StoredData(options.old_program, options.new_program, directory, options.base_port)
    has_failed = False
    try:
        data.write_directories(options.seed)
        print(f"wrote {options.old_program.name}:", ", ".join(f"{name} {n}" for name, n in data.counts.items() if n))
        checks = {
            "directories": data.check_directories,
            "backups": data.check_backups,
            "kill with open lifts": data.check_open_lifts,
        }
        # With a program that has sources, an attestation is meant to make imported invoices clearable.
        if data.kiosk.try_command("source", "--help").returncode != 0:
            checks["first attestation"] = data.check_attestations
        for case, check in checks.items():
            problems: list[str] = []
            try:
                problems.extend(check())
            except (CheckError, OSError) as error:
                problems.append(str(error))
            if problems:
                data.stop_nodes()
                shutil.copytree(directory, directory / case, ignore=shutil.ignore_patterns(*checks))
            print_result(f"{options.old_program.name}: {case}", problems)
            has_failed |= bool(problems)
    finally:
        data.stop_nodes()
    if has_failed:
        print(f"The directories and logs are in {directory}")
    else:
        shutil.rmtree(directory)
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
