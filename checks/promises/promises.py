"""Checks the record of a scenario against each promise, with arithmetic of its own."""

import collections
import csv
import datetime
import io
from dataclasses import dataclass, field
from typing import Any

from circulation import compute_circulation
from common import DAY_SECONDS, parse_amount, parse_total_debt

SAFETY_PROMISES = {
    "P1 saved": "A document that was answered `saved` is in both logs once",
    "P1 refused": "A refused, withdrawn or never requested document is in no log",
    "P1 queued": "A `queued` document is saved or listed as refused",
    "P1 order": "Both ends show the same entries, in their logs and feeds",
    "P1 head": "A head and balance that an end has shown stay in its log",
    "P2 limit": "No debt exceeds its limit, counting reservations",
    "P3 lift": "A lift commits on every edge or none, and keeps each net position",
    "restore": "A restore takes only an amount that is still provisional",
    "cut-off": "After the cut-off, the notices of both ends add up to the committed lifts",
    "statement": "A true export or bank statement leaves the exact balance",
    "reported credit": "What is reported as paid or credited is not set off",
    "payment run": "No bill is paid twice, or both paid and set off",
    "payment file": "A run's file has its announced amounts and approved accounts",
    "export": "Numbered exports have each set-off once",
    "connector": "A watched directory gets each set-off once",
    "recovery": "Decisions and queued documents that a holder has survive a lost disk",
    "hosted isolation": "A hosted firm refuses another firm's token",
    "no crash": "No node panics or exits by itself",
}
LIVENESS_PROMISES = {
    "reconnection": "Trustlines sync and outboxes drain within 120 s of the last fault",
    "P4 reservation": "Reservations resolve within 120 s of the reconnection",
    "P5 clearing": "90% of the maximum circulation is cancelled within 600 s",
}


@dataclass
class Results:
    counts: collections.Counter[str] = field(default_factory=collections.Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: collections.defaultdict(list))
    statistics: collections.Counter[str] = field(default_factory=collections.Counter)

    def check_condition(self, promise: str, holds: object, *context: object) -> None:
        self.counts[promise] += 1
        if not holds:
            self.violations[promise].append(str(context)[:700])


def parse_firm(name: str) -> int:
    return int(name[1:])


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


@dataclass
class Reservation:
    creditor: int
    cents: int
    is_restore: bool
    is_unlocked: bool = False
    # The [cut-off, cents] parts of the provisional amount that a restore has reserved.
    parts: list[list[int]] = field(default_factory=list)


class Replay:
    """Replays one log. Balances are positive if second owes first, and omit statements and bank rows."""

    def __init__(self, first: int, second: int, record: dict[str, Any], results: Results) -> None:
        self.first, self.second, self.record, self.results = first, second, record, results
        self.is_typed = record["scenario"] != "accounts"
        self.entries = record["firms"][first]["logs"][str(second)]
        self.balances, self.lifted_sums = [0], [0]
        self.reservations: dict[str, Reservation] = {}
        self.provisional: dict[int, list[list[int]]] = {first: [], second: []}
        self.lift_edges: list[tuple[str, int, int, int, str]] = []
        for entry in self.entries:
            self.apply_entry(entry)

    def get_sign(self, creditor: int) -> int:
        return 1 if creditor == self.first else -1

    def compute_exposure(self, creditor: int) -> int:
        """Return the highest debt to creditor over all outcomes of the open reservations."""
        raising = [item.cents for item in self.reservations.values() if (item.creditor == creditor) == item.is_restore]
        return self.get_sign(creditor) * self.balances[-1] + sum(raising)

    def reserve_restore(self, reservation: Reservation, entry: dict[str, Any]) -> None:
        missing_cents = reservation.cents
        for part in sorted(self.provisional[reservation.creditor]):
            if part[0] > parse_time(entry["booked_at"]) and (cents := min(part[1], missing_cents)):
                part[1], missing_cents = part[1] - cents, missing_cents - cents
                reservation.parts.append([part[0], cents])
        self.results.check_condition("restore", not missing_cents, self.first, self.second, entry, missing_cents)

    def settle_reservation(self, entry: dict[str, Any]) -> int:
        """Return the change of the balance."""
        item = self.reservations.pop(entry["lift_id"])
        debtor = self.first + self.second - item.creditor
        self.lift_edges.append(
            (
                entry["lift_id"],
                *((debtor, item.creditor) if item.is_restore else (item.creditor, debtor)),
                item.cents,
                entry["outcome"],
            )
        )
        if entry["outcome"] != "committed":
            self.provisional[item.creditor] += item.parts
            return 0
        if item.is_restore and item.is_unlocked:
            # The unlock released its parts. Only a liar or a lost abort may commit without them, and no scenario has one.
            self.reserve_restore(item, entry)
        if not item.is_restore:
            cut_off = -(-int(parse_time(entry["booked_at"]) + 3600) // DAY_SECONDS) * DAY_SECONDS
            self.provisional[item.creditor].append([cut_off, item.cents])
        return self.get_sign(item.creditor) * item.cents * (1 if item.is_restore else -1)

    def apply_entry(self, entry: dict[str, Any]) -> None:
        kind, change, lift_change = entry["kind"], 0, 0
        self.results.statistics["entries " + kind] += 1
        exposures = {side: self.compute_exposure(side) for side in (self.first, self.second)}
        if kind in ("invoice", "credit_note", "payment"):
            change = (
                self.get_sign(parse_firm(entry["creditor"]))
                * parse_amount(entry["amount"])
                * (1 if kind == "invoice" else -1)
            )
        elif kind == "reserve":
            item = Reservation(
                parse_firm(entry["creditor"]), parse_amount(entry["amount"]), entry["direction"] == "restore"
            )
            if item.is_restore:
                self.reserve_restore(item, entry)
            elif self.is_typed:
                locked = [
                    other.cents
                    for other in self.reservations.values()
                    if other.creditor == item.creditor and not other.is_restore and not other.is_unlocked
                ]
                is_covered = item.cents + sum(locked) <= self.get_sign(item.creditor) * self.balances[-1]
                self.results.check_condition(
                    "P2 limit", is_covered, "cancel exceeds the debt", self.first, self.second, entry
                )
            self.reservations[entry["lift_id"]] = item
        elif kind == "unlock":
            item = self.reservations[entry["lift_id"]]
            self.provisional[item.creditor] += item.parts
            item.is_unlocked, item.parts = True, []
        elif kind == "settle":
            change = lift_change = self.settle_reservation(entry)
        elif kind == "finalize":
            self.provisional = {self.first: [], self.second: []}
        self.balances.append(self.balances[-1] + change)
        self.lifted_sums.append(self.lifted_sums[-1] - lift_change)
        for side, exposure in exposures.items():
            # No limit refuses a credit. Its excess is `over_limit`, so `check_logs` checks the balances that were shown.
            if self.is_typed and kind not in ("credit_note", "payment") and self.compute_exposure(side) > exposure:
                limit = self.record["limits"][f"{side} {self.first + self.second - side}"]
                self.results.check_condition(
                    "P2 limit",
                    self.compute_exposure(side) <= limit,
                    self.first,
                    self.second,
                    entry,
                    self.compute_exposure(side),
                    limit,
                )


Replays = dict[tuple[int, int], Replay]


def check_logs(record: dict[str, Any], replays: Replays, results: Results) -> None:
    for index, firm in enumerate(record["firms"]):
        for peer, entries in firm["logs"].items():
            results.counts["P1 order"] += len(entries)
            results.check_condition(
                "P1 order", entries == record["firms"][int(peer)]["logs"][str(index)], "logs differ", index, peer
            )
            feed = [item[1:] for item in firm["feed"] if item[0] == f"f{peer}"]
            results.check_condition(
                "P1 order",
                feed == [[entry["sequence"], entry["hash"]] for entry in entries],
                "feed differs",
                index,
                peer,
            )
        results.check_condition("P3 lift", not firm["splits"], "reported split", index, firm["splits"])
    final_heads = [
        [
            index,
            parse_firm(item["peer_name"]),
            item["entry_count"],
            item["head_hash"],
            parse_total_debt(item),
            None,
            parse_amount(item["balance"]),
        ]
        for index, firm in enumerate(record["firms"])
        for item in firm["trustlines"]
    ]
    for head in record.get("heads", []) + final_heads:
        index, peer, entry_count, head_hash, total = head[:5]
        replay = replays[min(index, peer), max(index, peer)]
        is_kept = not entry_count or (
            entry_count <= len(replay.entries) and replay.entries[entry_count - 1]["hash"] == head_hash
        )
        results.check_condition(
            "P1 head",
            is_kept and (not replay.is_typed or total == replay.get_sign(index) * replay.balances[entry_count]),
            head,
        )
        if replay.is_typed:
            balance = head[6]
            limit = record["limits"][f"{index} {peer}" if balance > 0 else f"{peer} {index}"]
            results.check_condition("P2 limit", abs(balance) <= limit, head, limit)


def check_lifts(replays: Replays, results: Results) -> None:
    lifts = collections.defaultdict(list)
    open_lifts = {lift_id for replay in replays.values() for lift_id in replay.reservations}
    results.check_condition("P4 reservation", not open_lifts, "open at the end", open_lifts)
    for replay in replays.values():
        for lift_id, *edge in replay.lift_edges:
            lifts[lift_id].append(edge)
    for lift_id, edges in lifts.items():
        outcomes = {edge[3] for edge in edges}
        results.statistics["lifts " + "+".join(map(str, outcomes))] += 1
        is_loop = len({edge[2] for edge in edges}) == 1 and collections.Counter(
            edge[0] for edge in edges
        ) == collections.Counter(edge[1] for edge in edges)
        results.check_condition(
            "P3 lift",
            len(outcomes) == 1 and ("committed" not in outcomes or is_loop or lift_id in open_lifts),
            lift_id,
            edges,
        )


def check_documents(record: dict[str, Any], replays: Replays, results: Results) -> None:
    logged, attempts_by_number = collections.defaultdict(list), collections.defaultdict(list)
    for (first, second), replay in replays.items():
        for entry in replay.entries:
            if entry["kind"] in ("invoice", "credit_note", "payment"):
                issuer = parse_firm(entry["creditor"])
                logged[entry["number"]].append([issuer, first + second - issuer, entry["kind"], entry["amount"]])
    for attempt in record["attempts"]:
        attempts_by_number[attempt["body"]["number"]].append(attempt)
        results.statistics["answers " + attempt["result"]] += 1
    results.check_condition(
        "P1 refused",
        logged.keys() <= attempts_by_number.keys(),
        "never requested",
        logged.keys() - attempts_by_number.keys(),
    )
    refusals = {item["number"] for firm in record["firms"] for item in firm["refusals"]} | {
        number for _, number in record.get("seen_refusals", [])
    }
    withdrawals = {item[2] for item in record.get("withdrawals", [])}
    for number, attempts in attempts_by_number.items():
        first, answers = attempts[0], [attempt["result"] for attempt in attempts]
        is_logged = logged[number] == [[first["issuer"], first["peer"], first["body"]["kind"], first["body"]["amount"]]]
        states, context = {answer.split()[0] for answer in answers}, (first, answers, logged[number])
        last_time = max((attempt["start"] for attempt in attempts if attempt["result"].startswith("queued")), default=0)
        is_disk_lost = any(
            loss["firm"] == first["issuer"] and loss["time"] > last_time for loss in record.get("disk_losses", [])
        )
        if number in withdrawals:
            results.check_condition("recovery", not logged[number], "withdrawn", context)
        elif "saved" in states or (logged[number] and states & {"queued", "unknown"}):
            results.check_condition(
                "P1 saved", is_logged and answers.count("saved new") <= 1 and "conflict" not in states, context
            )
        elif not states & {"queued", "unknown"}:
            results.check_condition("P1 refused", not logged[number], context)
        if "queued" in states and number not in withdrawals and (first["is_protected"] or not is_disk_lost):
            results.check_condition(
                "recovery" if first["is_protected"] else "P1 queued", is_logged or number in refusals, context
            )
        if number in refusals and len(attempts) == 1:
            results.check_condition("P1 refused", not logged[number], "listed as refused", context)


def check_notices(record: dict[str, Any], replays: Replays, results: Results) -> None:
    for (first, second), replay in replays.items():
        ends = [
            sorted(
                [item["number"], item["date"], *(parse_amount(item[name]) for name in names)]
                for item in record["firms"][index]["notices"]
                if item["peer_name"] == f"f{peer}"
            )
            for index, peer, names in (
                (first, second, ("receivable", "payable", "bilateral")),
                (second, first, ("payable", "receivable", "bilateral")),
            )
        ]
        item = next(item for item in record["firms"][first]["trustlines"] if item["peer_name"] == f"f{second}")
        expected = replay.lifted_sums[-1] - (parse_amount(item["provisional"]) if record["scenario"] == "hosted" else 0)
        is_exact = (
            ends[0] == ends[1]
            and sum(notice[2] - notice[3] for notice in ends[0]) == expected
            and all(min(notice[2:]) >= 0 for notice in ends[0])
        )
        results.check_condition("cut-off", is_exact, first, second, expected, item["provisional"], ends)


def parse_notice_file(index: int, text: str) -> collections.Counter[tuple[str, str, str]]:
    """Return the cents that set-offs have paid, by (direction, peer name, invoice number).

    The number of what is on account is empty.
    """
    set_offs: collections.Counter[tuple[str, str, str]] = collections.Counter()
    key = ("", "")
    for row in csv.DictReader(io.StringIO(text.lstrip("\ufeff"))):
        if row["row"] == "notice":
            key = ("receivable", row["debtor"]) if row["creditor"] == f"f{index}" else ("payable", row["creditor"])
            set_offs[*key, ""] += parse_amount(row["amount"])
        elif row["row"] == "allocation":
            set_offs[*key, row["document_number"]] += parse_amount(row["applied"])
            set_offs[*key, ""] -= parse_amount(row["applied"])
    return set_offs


def check_accounts(record: dict[str, Any], replays: Replays, results: Results) -> None:
    for statement in record["statements"]:
        first, second, entry_count = statement["head"][:3]
        expected = (
            statement["stated_balance"]
            - replays[first, second].lifted_sums[min(entry_count, len(replays[first, second].entries))]
        )
        results.check_condition("statement", statement["balance"] == expected, "expected", expected, statement)
    notices = [parse_notice_file(index, text) for index, text in enumerate(record["notice_files"])]
    credits = collections.defaultdict(list)
    for credit in record["credits"]:
        for number, cents in credit["parts"].items():
            credits[number].append((credit["route"], cents, credit["sent_date"], credit["reference"]))
    net_set_offs: collections.Counter[tuple[int, int]] = collections.Counter()
    unpaid_sums: collections.Counter[tuple[int, int]] = collections.Counter()
    for invoice in record["invoices"]:
        creditor, debtor, parts = invoice["creditor"], invoice["debtor"], credits[invoice["number"]]
        set_off = notices[creditor]["receivable", f"f{debtor}", invoice["number"]]
        net_set_offs[creditor, debtor] += set_off
        total = set_off + sum(part[1] for part in parts)
        unpaid_sums[creditor, debtor] += invoice["cents"] - total
        results.statistics["invoices that are partly set off and partly paid"] += bool(set_off and parts)
        routes = {"payment run" if part[0] in ("run", "announcement") else "reported credit" for part in parts}
        for promise in routes:
            results.check_condition(promise, total <= invoice["cents"], invoice, "set off", set_off, parts)
        results.check_condition(
            "cut-off",
            set_off == notices[debtor]["payable", f"f{creditor}", invoice["number"]] <= invoice["cents"],
            invoice,
            set_off,
        )
    for (creditor, debtor), cents in unpaid_sums.items():
        on_account = notices[creditor]["receivable", f"f{debtor}", ""]
        net_set_offs[creditor, debtor] += on_account
        results.check_condition(
            "payment run", on_account <= cents, "overpaid account", creditor, debtor, on_account, cents
        )
        results.statistics[
            "accounts that the last run settled exactly"
            if on_account == cents
            else "accounts with unpaid bills after the last run"
        ] += 1
    for (first, second), replay in replays.items():
        net_set_off = net_set_offs[first, second] - net_set_offs[second, first]
        results.check_condition(
            "cut-off",
            net_set_off == replay.lifted_sums[-1],
            "notices differ from the lifts",
            first,
            second,
            net_set_off,
            replay.lifted_sums[-1],
        )
    for index, books in enumerate(record["books"]):
        booked = {tuple(item[:3]): item[3] for item in books["set_offs"]}
        booked |= {("on account", peer_name, ""): cents for peer_name, cents in books["on_account"].items()}
        stated: collections.Counter[tuple[str, ...]] = collections.Counter()
        for (direction, peer_name, number), cents in notices[index].items():
            stated[direction if number else "on account", peer_name, number] += (
                cents if number or direction == "receivable" else -cents
            )
        for key in booked.keys() | stated.keys() if books["source"] in ("books", "connector") else []:
            expected = stated[key]
            results.check_condition(
                books["source"].replace("books", "export"),
                booked.get(key, 0) == expected,
                index,
                key,
                "booked",
                booked.get(key),
                "expected",
                expected,
            )


def check_record(record: dict[str, Any]) -> Results:
    results = Results(statistics=collections.Counter(record["counts"]))
    for item in record.get("observations", []):
        results.check_condition(item["promise"], item["expected"] == item["actual"], item)
    for stall in record.get("stalls", []):
        results.check_condition("reconnection", False, stall)
    for heal in record.get("heals", []):
        results.check_condition("reconnection", True)
        results.check_condition("P4 reservation", heal["is_resolved"], heal)
        results.statistics["reconnections after which a reservation lasted over 33 s"] += heal["resolve_seconds"] > 33
    for clearing in record.get("clearings", []):
        optimum = compute_circulation(clearing["debts"])
        is_cleared = clearing["cleared"] * 10 >= optimum * 9
        if is_cleared or clearing["seconds"] >= 600:
            results.check_condition("P5 clearing", is_cleared, clearing["cleared"], "of", optimum)
        else:
            results.statistics["P5 undecided: the run ended below 90% before 600 s"] += 1
    if "firms" in record:
        pairs = [
            (index, int(peer))
            for index, firm in enumerate(record["firms"])
            for peer in firm["logs"]
            if index < int(peer)
        ]
        replays = {pair: Replay(*pair, record, results) for pair in pairs}
        check_logs(record, replays, results)
        check_lifts(replays, results)
        check_notices(record, replays, results)
        if record["scenario"] != "accounts":
            check_documents(record, replays, results)
        elif "notice_files" in record:
            check_accounts(record, replays, results)
    return results
