"""Simulated working days under faults: exports, bank statements, connectors and payment runs, against books that the harness keeps."""

import collections
import csv
import glob
import io
import os
import random
import shutil
import threading
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from common import (
    HEAL_TIMEOUT_SECONDS,
    StallError,
    format_amount,
    get_error_code,
    map_parallel,
    parse_amount,
    wait_until,
)
from network import DISK_FAULTS, LINK_FAULTS, PROCESS_FAULTS, Network
from nodes import Node

SOURCES = ["books", "connector", "bank", "books", "connector", "typed", "books", "connector", "bank", "books"]


@dataclass
class Invoice:
    creditor: int
    debtor: int
    number: str
    cents: int
    issue_date: str
    due_date: str


@dataclass
class Credit:
    """A transfer or a credit note. parts maps invoice numbers to cents. The creditor's books have it once arrival_date has ended."""

    route: str
    creditor: int
    debtor: int
    reference: str
    text: str
    parts: dict[str, int]
    sent_date: str
    arrival_date: str


@dataclass
class Firm:
    node: Node
    source: str
    generator: random.Random
    next_export_date: str = ""
    # The label of the request that starts today's fault.
    trigger_label: str = ""
    export_end_date: str = ""
    export_number: str = "none"
    # The path and the rows of the last export.
    last_export: tuple[str, str] = ("", "")
    # Cents by (direction, peer name, invoice number).
    booked_set_offs: collections.Counter[tuple[str, str, str]] = field(default_factory=collections.Counter)
    # Set-offs that paid no invoice, by peer name. Positive cents are a customer's credit.
    on_account: collections.Counter[str] = field(default_factory=collections.Counter)
    # What each customer owes before set-offs, by the last complete import. None while an import's result is unknown.
    stated_debts: dict[int, int] | None = None
    saved_numbers: set[str] = field(default_factory=set)
    sent_files: set[str] = field(default_factory=set)
    announcements: list[tuple[Invoice, dict[str, Any]]] = field(default_factory=list)


def format_table(header: str, rows: list[list[str]]) -> bytes:
    return "".join(line + "\n" for line in [header, *map(",".join, rows)]).encode()


def format_iban(index: int) -> str:
    account = f"37040044{index + 1:010d}"
    return f"DE{98 - int(account + '131400') % 97:02d}{account}"


def repeat_until_accepted(send_request: Callable[[], bool], description: str) -> None:
    if not wait_until(send_request, HEAL_TIMEOUT_SECONDS, 1):
        raise StallError(f"{description} was not accepted within {HEAL_TIMEOUT_SECONDS} s")


class AccountsScenario:
    def __init__(self, options: Any) -> None:
        self.options, self.network = options, Network(options, len(SOURCES))
        self.generator, self.record = self.network.generator, self.network.record
        self.edges = self.network.generate_edges(24)
        self.reverse_edges = [(debtor, creditor) for creditor, debtor in self.generator.sample(self.edges, 5)]
        self.attested_edges = {edge for edge in self.edges + self.reverse_edges if self.generator.random() < 0.6}
        self.invoices: list[Invoice] = []
        self.credits: list[Credit] = []
        self.firms: list[Firm] = []

    def send_request(self, firm: Firm, label: str, method: str, path: str, body: Any = None) -> Any:
        """Return the body of a success, and otherwise None. Count the result under label."""
        if label == firm.trigger_label:
            self.network.fault_triggers[firm.node.index].set()
        status, answer = firm.node.send_request(method, path, body, 15)
        code = get_error_code(status, answer)
        self.network.counts[f"{label}: {code or 'ok'}"] += 1
        if code not in ("", "unknown"):
            self.network.log_event(firm.node.name, label, code, answer["error"]["message"][:300])
        return None if code else answer

    def list_booked_credits(self, firm: Firm) -> list[Credit]:
        today = self.network.get_date()
        return [credit for credit in self.credits if credit.creditor == firm.node.index and credit.arrival_date < today]

    def compute_debts(self, firm: Firm) -> dict[int, int]:
        debts = dict.fromkeys(self.network.peers[firm.node.index], 0)
        for invoice in self.invoices:
            if invoice.creditor == firm.node.index:
                debts[invoice.debtor] += invoice.cents
        for credit in self.list_booked_credits(firm):
            debts[credit.debtor] -= sum(credit.parts.values())
        return debts

    def format_open_items(self, firm: Firm, direction: str) -> bytes:
        index, is_receivable = firm.node.index, direction == "receivable"
        paid: collections.Counter[str] = collections.Counter()
        for credit in (
            self.list_booked_credits(firm)
            if is_receivable
            else [credit for credit in self.credits if credit.debtor == index]
        ):
            paid.update(credit.parts)
        rows = []
        for invoice in self.invoices:
            if index == (invoice.creditor if is_receivable else invoice.debtor):
                peer_name = f"f{invoice.creditor + invoice.debtor - index}"
                if (
                    cents := invoice.cents
                    - paid[invoice.number]
                    - firm.booked_set_offs[direction, peer_name, invoice.number]
                ):
                    rows.append(
                        [
                            peer_name,
                            invoice.number,
                            invoice.issue_date,
                            invoice.due_date,
                            format_amount(invoice.cents),
                            format_amount(cents),
                        ]
                    )
        for peer_name, cents in firm.on_account.items():
            if cents and (cents > 0) == is_receivable:
                rows.append(
                    [
                        peer_name,
                        "ON-ACCOUNT-" + peer_name,
                        self.network.get_date(-1),
                        "",
                        *[format_amount(-abs(cents))] * 2,
                    ]
                )
        return format_table("counterparty,number,issue_date,due_date,total,open_amount", rows)

    def book_set_offs(self, firm: Firm, text: str) -> None:
        for row in csv.DictReader(io.StringIO(text)):
            row = {name.lstrip("\ufeff*"): value for name, value in row.items()}
            cents = parse_amount(row["Amount"])
            if row["Reference"] == "On account":
                self.network.counts["booked set-offs on account"] += 1
                firm.on_account[row["Payee"]] += cents
            else:
                firm.booked_set_offs["receivable" if cents > 0 else "payable", row["Payee"], row["Reference"]] += abs(
                    cents
                )

    def export_set_offs(self, firm: Firm) -> None:
        """Export and book the days that have ended. A period is repeated unchanged until its file arrives."""
        yesterday = self.network.get_date(-1)
        firm.export_end_date = firm.export_end_date or (yesterday if firm.next_export_date <= yesterday else "")
        path = f"/v1/notices/export?layout=xero&from={firm.next_export_date}&to={firm.export_end_date}"
        if firm.export_end_date and (answer := self.send_request(firm, "export", "GET", path)):
            self.book_set_offs(firm, answer["text"])
            firm.export_number, firm.last_export = answer["export_number"], (path, answer["text"])
            firm.next_export_date = next(
                self.network.get_date(-days + 1)
                for days in range(999)
                if self.network.get_date(-days) == firm.export_end_date
            )
            firm.export_end_date = ""

    def repeat_export(self, firm: Firm) -> None:
        """A disk can be lost before any holder is connected. A repeat records that export again, with the same rows and number."""
        path, text = firm.last_export
        if path:
            answer = firm.node.call_api("GET", path + "&allow_stale=true")
            expected = [firm.export_number, sorted(text.splitlines())]
            actual = [answer["export_number"], sorted(answer["text"].splitlines())]
            self.network.record_observation("export", expected, actual, [firm.node.name, path])

    def import_file(self, firm: Firm, label: str, path: str, content: bytes) -> bool:
        """Return whether the node has accepted every row."""
        if not (report := self.send_request(firm, label, "POST", path, content)):
            return False
        items = report["items"] + (report.get("summary") or {}).get("accounts", [])
        failures = [item for item in items if item["state"] in ("refused", "unmatched")]
        for text in [str(item) for item in failures[:2]] + (report.get("summary") or {}).get("concerns", []):
            self.network.log_event(firm.node.name, label, text[:500])
        return not failures

    def import_books(self, firm: Firm) -> bool:
        if firm.generator.random() < 0.8:
            self.export_set_offs(firm)
        path = f"/v1/imports?complete=true&confirm=true&collected_customers=none&posted_through={self.network.get_date(-1)}&set_offs_through={firm.export_number}"
        if firm.generator.random() < 0.5:
            self.import_file(firm, "payables", path + "&side=payables", self.format_open_items(firm, "payable"))
        return self.import_file(
            firm, "receivables", path + "&side=receivables", self.format_open_items(firm, "receivable")
        )

    def get_exchange_directory(self, firm: Firm) -> str:
        return f"{self.network.directory}/exchange-{firm.node.name}"

    def book_connector_files(self, firm: Firm) -> bool:
        directory = self.get_exchange_directory(firm)
        paths = sorted(glob.glob(directory + "/set-offs/*.csv"))
        for path in paths:
            self.network.log_event(firm.node.name, "books", os.path.basename(path))
            self.book_set_offs(firm, Path(path).read_text())
            # The kernel would date a move by the real clock. So `booked` is a link, which is switched to a copy with the shifted time.
            copy_path = f"{directory}/booked-{next(self.network.numbers)}"
            shutil.copytree(directory + "/booked", copy_path, copy_function=os.link)
            os.link(path, f"{copy_path}/{os.path.basename(path)}")
            os.utime(copy_path, (time.time() + self.network.clock_offset,) * 2)
            os.symlink(copy_path, directory + "/link")
            os.rename(directory + "/link", directory + "/booked")
            os.remove(path)
        return bool(paths)

    def run_connector(self, firm: Firm) -> bool:
        directory, today = self.get_exchange_directory(firm), self.network.get_date()
        if not (status := self.send_request(firm, "connector status", "GET", "/v1/connector")):
            return False
        if not status["program"]:
            self.book_connector_files(firm)
            settings = {
                "program": {"directory": {"path": directory, "layout": "xero"}},
                "collected_customers": "none",
                "posting_delay_days": 1,
                "exports_are_booked": True,
            }
            if not self.send_request(firm, "connector set-up", "PUT", "/v1/connector", settings):
                return False
        for direction in ("payable", "receivable"):
            if not os.path.exists(path := f"{directory}/{direction}s-{today}.csv"):
                with open(directory + "/partial", "wb") as file:
                    file.write(self.format_open_items(firm, direction))
                os.utime(directory + "/partial", (time.time() + self.network.clock_offset - 600,) * 2)
                os.rename(directory + "/partial", path)
        if not (status := self.send_request(firm, "connector run", "POST", "/v1/connector/run?confirm=true")):
            return False
        if status["error"] or status["warnings"]:
            self.network.log_event(firm.node.name, "connector", status)
        if firm.generator.random() < 0.7 and self.book_connector_files(firm):
            self.send_request(firm, "connector run", "POST", "/v1/connector/run?confirm=true")
        return bool(
            status["posted_through"] == self.network.get_date(-1) and not status["error"] and not status["warnings"]
        )

    def format_bank_rows(self, index: int, credits: list[Credit]) -> bytes:
        rows = []
        for credit in credits:
            is_incoming, cents = credit.creditor == index, sum(credit.parts.values())
            rows.append(
                [
                    credit.arrival_date if is_incoming else credit.sent_date,
                    f"f{credit.creditor + credit.debtor - index}",
                    credit.text.replace(",", " "),
                    format_amount(cents if is_incoming else -cents),
                    credit.reference,
                ]
            )
        return format_table("booking_date,counterparty,reference,amount,bank_reference", sorted(rows))

    def post_document(self, firm: Firm, peer: int, body: dict[str, Any]) -> bool:
        """Return whether the document is saved or queued."""
        if body["number"] not in firm.saved_numbers:
            path = "/v1/documents"
            if not (
                receipt := self.send_request(
                    firm,
                    body["kind"],
                    "POST",
                    path,
                    {"trustline_id": self.network.trustline_ids[firm.node.index, peer], **body},
                )
            ):
                return False
            if receipt["state"] == "saved":
                firm.saved_numbers.add(body["number"])
        return True

    def post_credit(self, credit: Credit) -> bool:
        body: dict[str, Any] = {"number": "R" + credit.reference, "amount": format_amount(sum(credit.parts.values()))}
        if credit.route == "credit note":
            body.update(kind="credit_note", invoice=next(iter(credit.parts)))
        else:
            body.update(kind="payment", decision="record", value_date=credit.arrival_date)
            body.update(
                {"announcement": credit.reference}
                if credit.route in ("run", "announcement")
                else {"invoices": list(credit.parts)}
            )
        return self.post_document(self.firms[credit.creditor], credit.debtor, body)

    def import_bank_statement(self, firm: Firm) -> bool:
        index, first_date, today = firm.node.index, self.network.get_date(-5), self.network.get_date()
        rows = [
            [f"f{item.debtor}", item.number, item.issue_date, item.due_date, format_amount(item.cents)]
            for item in self.invoices
            if item.creditor == index and item.issue_date >= self.network.get_date(-1)
        ]
        path = "/v1/imports?side=receivables&collected_customers=none&confirm=true"
        if rows and not self.import_file(
            firm, "sales", path, format_table("counterparty,number,issue_date,due_date,total", rows)
        ):
            return False
        credits = [
            credit
            for credit in self.credits
            if credit.route != "credit note"
            and index in (credit.creditor, credit.debtor)
            and first_date <= (credit.arrival_date if credit.creditor == index else credit.sent_date) < today
        ]
        content = (
            self.format_bank_rows(index, credits)
            + f"{self.network.get_date(-1)},Bank,Account charge,-1.00,charge-{today}\n".encode()
        )
        return self.import_file(
            firm,
            "bank statement",
            f"/v1/bank-statements?posted_through={self.network.get_date(-1)}&from={first_date}",
            content,
        )

    def type_documents(self, firm: Firm) -> bool:
        results = [
            self.post_document(
                firm,
                item.debtor,
                {
                    "kind": "invoice",
                    "number": item.number,
                    "amount": format_amount(item.cents),
                    "issue_date": item.issue_date,
                    "due_date": item.due_date,
                },
            )
            for item in self.invoices
            if item.creditor == firm.node.index
        ]
        return all(results + [self.post_credit(credit) for credit in self.list_booked_credits(firm)])

    def update_source(self, firm: Firm) -> None:
        update = {
            "books": self.import_books,
            "connector": self.run_connector,
            "bank": self.import_bank_statement,
            "typed": self.type_documents,
        }[firm.source]
        firm.stated_debts = self.compute_debts(firm) if update(firm) else None

    def send_transfer(
        self, route: str, creditor: int, debtor: int, reference: str, text: str, parts: dict[str, int]
    ) -> Credit:
        delay_days = self.generator.choice([0, 1, 1, 3]) if route in ("run", "announcement") else 0
        credit = Credit(
            route, creditor, debtor, reference, text, parts, self.network.get_date(), self.network.get_date(delay_days)
        )
        self.credits.append(credit)
        self.network.counts["credits by " + route] += 1
        return credit

    def send_payment_files(self, firm: Firm) -> None:
        """Execute each file that the bank has not received yet."""
        for summary in (self.send_request(firm, "list runs", "GET", "/v1/payment-runs?limit=4") or {"items": []})[
            "items"
        ]:
            path = "/v1/payment-runs/" + summary["id"]
            if summary["state"] != "ready" or not (run := self.send_request(firm, "get run", "GET", path)):
                continue
            if (
                not (file := self.send_request(firm, "get file", "GET", path + "/file"))
                or file["text"] in firm.sent_files
            ):
                continue
            firm.sent_files.add(file["text"])
            transfers = ElementTree.fromstring(file["text"]).findall(".//{*}CdtTrfTxInf")
            actual = [
                [item.findtext(".//{*}" + name) for name in ("EndToEndId", "InstdAmt", "IBAN")] for item in transfers
            ]
            expected = [
                [
                    item["reference"],
                    format_amount(sum(parse_amount(part["amount"]) for part in item["invoices"])),
                    format_iban(int(item["peer_name"][1:])),
                ]
                for item in run["payments"]
            ]
            self.network.record_observation("payment file", expected, actual, [firm.node.name, run["id"]])
            for payment, transfer in zip(run["payments"], transfers, strict=False):
                parts = {part["number"]: parse_amount(part["amount"]) for part in payment["invoices"]}
                self.send_transfer(
                    "run",
                    int(payment["peer_name"][1:]),
                    firm.node.index,
                    payment["reference"],
                    transfer.findtext(".//{*}Ustrd") or "",
                    parts,
                )

    def send_announcements(self, firm: Firm) -> None:
        """Send the money of each announcement once it is saved, and forget a refused one."""
        for invoice, body in list(firm.announcements):
            status, receipt = firm.node.send_request("POST", "/v1/documents", body, 15)
            if receipt.get("state") == "saved":
                self.send_transfer(
                    "announcement",
                    invoice.creditor,
                    invoice.debtor,
                    body["number"],
                    body["number"],
                    {invoice.number: parse_amount(body["amount"])},
                )
            if receipt.get("state") == "saved" or status in (409, 422):
                firm.announcements.remove((invoice, body))

    def pay_suppliers(self, firm: Firm) -> None:
        generator, index = firm.generator, firm.node.index
        time.sleep(generator.random() * 3)
        paid_numbers = {number for credit in self.credits for number in credit.parts} | {
            invoice.number for invoice, _ in firm.announcements
        }
        bills = [
            item
            for item in self.invoices
            if item.debtor == index
            and item.number not in paid_numbers
            and self.network.get_date(-9) < item.issue_date < self.network.get_date(-2)
        ]
        if bills and generator.random() < 0.4:
            invoice = generator.choice(bills)
            firm.announcements.append(
                (
                    invoice,
                    {
                        "trustline_id": self.network.trustline_ids[index, invoice.creditor],
                        "kind": "announcement",
                        "invoices": [invoice.number],
                        "number": f"PAY-{next(self.network.numbers) + 700000}",
                        "amount": format_amount(invoice.cents // generator.choice([1, 2, 3])),
                    },
                )
            )
        self.send_announcements(firm)
        if generator.random() < 0.5 or firm.trigger_label == "payment run":
            request = {
                "due_by": self.network.get_date(generator.choice([0, 1, 3])),
                "request_id": str(next(self.network.numbers)),
            }
            wait_until(lambda: self.send_request(firm, "payment run", "POST", "/v1/payment-runs", request), 6, 1)
            self.send_payment_files(firm)

    def report_credit(self, credit: Credit) -> bool:
        if credit.route != "debtor's debit":
            return self.post_credit(credit)
        content = self.format_bank_rows(credit.debtor, [credit])
        return self.import_file(self.firms[credit.debtor], "debit", "/v1/bank-statements", content)

    def export_all_set_offs(self) -> bool:
        firms = [firm for firm in self.firms if firm.source == "books"]
        map_parallel(self.export_set_offs, firms)
        return all(firm.next_export_date == self.network.get_date() for firm in firms)

    def report_unannounced_credit(self) -> None:
        """Pay or credit a part of an invoice that the node shows as neither set off nor provisional, and report it before lifts resume."""
        network, (creditor, debtor) = self.network, self.generator.choice(self.edges)
        node, paid_numbers = network.nodes[creditor], {number for credit in self.credits for number in credit.parts}
        routes = ["credit note"] + (
            ["debtor's debit"] + ["creditor's report"] * (self.firms[creditor].source != "bank")
        ) * ((creditor, debtor) not in self.attested_edges)
        node.call_api("PUT", "/v1/clearing", {"enabled": False})
        time.sleep(0.3)
        if wait_until(lambda: node.call_api("GET", network.get_path(creditor, debtor))["reserved"] == "0.00", 3):
            entry_count = node.call_api("GET", network.get_path(creditor, debtor))["entry_count"]
            items = node.list_items(
                f"/v1/invoices?direction=receivable&trustline_id={network.trustline_ids[creditor, debtor]}"
            )
            unpaid = [
                (item["number"], parse_amount(item["remainder"]) - parse_amount(item["provisional"]))
                for item in items
                if item["number"] not in paid_numbers
                and item["held_amount"] == "0.00"
                and item["issue_date"] < network.get_date(-1)
            ]
            unpaid = [item for item in unpaid if item[1] > 100]
            if unpaid and not self.firms[debtor].announcements and (debtor, creditor) not in self.reverse_edges:
                number, cents = self.generator.choice(unpaid)
                credit = self.send_transfer(
                    self.generator.choice(routes),
                    creditor,
                    debtor,
                    f"T{next(network.numbers) + 800000}",
                    number,
                    {number: cents // self.generator.choice([1, 2, 5])},
                )
                network.log_event("report", credit, "after entry", entry_count)
                repeat_until_accepted(lambda: self.report_credit(credit), "the report of " + credit.reference)
                network.wait_until_healed(True)
        node.call_api("PUT", "/v1/clearing", {"enabled": True})

    def record_balances(self) -> None:
        for firm in self.firms:
            for item in firm.node.list_items("/v1/trustlines"):
                index, peer = firm.node.index, self.firms[int(item["peer_name"][1:])]
                head = [index, peer.node.index, item["entry_count"], item["head_hash"], None, self.network.get_time()]
                self.record["heads"].append(head)
                # In two-way trade, the sign of a row on account does not show which account it belongs to.
                is_ambiguous = {(index, peer.node.index), (peer.node.index, index)} & set(self.reverse_edges) and (
                    peer.node.name in firm.on_account or firm.node.name in peer.on_account
                )
                if (
                    firm.stated_debts is not None
                    and peer.stated_debts is not None
                    and index < peer.node.index
                    and not is_ambiguous
                ):
                    self.record["statements"].append(
                        {
                            "head": head,
                            "balance": parse_amount(item["balance"]),
                            "date": self.network.get_date(),
                            "sources": [firm.source, peer.source],
                            "stated_balance": firm.stated_debts[peer.node.index] - peer.stated_debts[index],
                        }
                    )

    def choose_faults(self) -> list[tuple[str, int]]:
        victims = self.generator.sample(range(len(self.firms)), self.generator.choice([1, 2, 3, 4]))
        if self.generator.random() < 0.35:
            return [(self.generator.choice(DISK_FAULTS), victims[0])] if self.firms[victims[0]].node.snapshot else []
        return [(self.generator.choice(LINK_FAULTS + PROCESS_FAULTS * 2), victim) for victim in victims]

    def run_day(self, is_trading: bool) -> None:
        network = self.network
        network.advance_clocks(8 * 3600)
        network.log_event("day", network.get_date())
        network.counts["days"] += 1
        for edge in (self.edges + self.reverse_edges) * is_trading:
            for _ in range(self.generator.choice([0, 1, 1, 2])):
                due_days = (
                    self.generator.randint(4, 12) if edge in self.attested_edges else self.generator.randint(13, 18)
                )
                self.invoices.append(
                    Invoice(
                        *edge,
                        f"INV-{next(network.numbers) + 100000}",
                        int(self.generator.lognormvariate(10.5, 1)) + 300,
                        network.get_date(),
                        network.get_date(due_days),
                    )
                )
        plan = self.choose_faults() if is_trading else []
        for firm in self.firms:
            source_label = {
                "books": "receivables",
                "connector": "connector run",
                "bank": "bank statement",
                "typed": "",
            }[firm.source]
            firm.trigger_label = self.generator.choice(["", source_label, "payment run"])
        network.fault_triggers = {firm.node.index: threading.Event() for firm in self.firms if firm.trigger_label}
        loss_counts = [node.loss_count for node in network.nodes]

        def run_firm(firm: Firm | None) -> None:
            if firm is None:
                return network.inject_faults(plan, [0, 0.3, 2, 4])
            # The step of the clocks ends every connection, so some requests precede the new ones.
            time.sleep(firm.generator.choice([0, 1.5]) * is_trading)
            self.update_source(firm)
            if is_trading:
                self.pay_suppliers(firm)

        map_parallel(run_firm, [None, *self.firms])
        network.wait_until_healed(True)
        for firm, loss_count in zip(self.firms, loss_counts, strict=True):
            if firm.node.loss_count > loss_count:
                self.repeat_export(firm)
            if firm.stated_debts is None or firm.node.loss_count > loss_count:
                self.update_source(firm)
            if firm.node.loss_count > loss_count and firm.source == "connector":
                # Its status can date from before the loss, while it waits for the next day's export.
                firm.stated_debts = None
            self.send_announcements(firm)
            self.send_payment_files(firm)
        network.wait_until_healed(True)
        self.record_balances()
        if is_trading:
            for _ in range(2):
                self.report_unannounced_credit()
            self.generator.choice(network.nodes).save_snapshot()

    def set_up_firms(self) -> None:
        network = self.network
        network.start_nodes()
        network.advance_clocks(8 * 3600)
        network.open_trustlines({direction: 10**10 for edge in self.edges for direction in (edge, edge[::-1])})
        self.firms = [
            Firm(node, source, random.Random(self.generator.random()), network.get_date())
            for node, source in zip(network.nodes, SOURCES, strict=True)
        ]
        for firm in self.firms:
            node, source = firm.node, {"source": firm.source.replace("connector", "books")}
            node.call_api(
                "PUT", "/v1/source", {**source, **({"from": network.get_date()} if firm.source == "bank" else {})}
            )
            os.makedirs(self.get_exchange_directory(firm) + "/booked-0")
            os.symlink("booked-0", self.get_exchange_directory(firm) + "/booked")
            node.call_api("PUT", "/v1/bank-details", {"holder": node.name, "iban": format_iban(node.index)})
        network.wait_until_healed(True)
        for creditor, debtor in self.edges + self.reverse_edges:
            node, path = network.nodes[debtor], network.get_path(debtor, creditor)
            node.call_api("PUT", path + "/bank-details", {"holder": f"f{creditor}", "iban": format_iban(creditor)})
            node.call_api("PUT", path + "/set-off", {"payment_run": (creditor, debtor) in self.attested_edges})
        map_parallel(Node.save_snapshot, network.nodes)

    def run_scenario(self) -> None:
        network = self.network
        self.set_up_firms()
        first_date = network.get_date()
        try:
            while network.get_time() < self.options.duration:
                self.run_day(True)
            network.set_clearing(False)
            for day_index in range(12):
                self.run_day(False)
                for firm in self.firms if day_index in (0, 7) else []:
                    self.send_request(firm, "payment run", "POST", "/v1/payment-runs", {"due_by": network.get_date(30)})
                    self.send_payment_files(firm)
                map_parallel(self.book_connector_files, self.firms)
            repeat_until_accepted(self.export_all_set_offs, "the last export")
            network.record_final_state()
            query = f"format=csv&from={first_date}&to={network.get_date(-1)}"
            self.record["notice_files"] = [
                node.call_api("GET", "/v1/statements/notices?" + query)["text"] for node in network.nodes
            ]
        finally:
            self.record["invoices"], self.record["credits"] = (
                list(map(asdict, self.invoices)),
                list(map(asdict, self.credits)),
            )
            self.record["books"] = [
                {
                    "source": firm.source,
                    "on_account": firm.on_account,
                    "set_offs": [[*key, cents] for key, cents in firm.booked_set_offs.items() if cents],
                }
                for firm in self.firms
            ]
