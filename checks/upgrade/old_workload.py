"""Fills the directories of an earlier release through its own commands."""

import random
from collections import Counter
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path

from nodes import Node, wait_until

OPERATION_COUNT = 160


def get_day(offset_days: int) -> str:
    return str(date.today() + timedelta(days=offset_days))


class Workload:
    """Random bookkeeping on `edges`, each a creditor and its debtor. A release may refuse or lack any command."""

    def __init__(self, edges: list[tuple[Node, Node]], file_path: Path, seed: int) -> None:
        self.edges, self.file_path, self.random = edges, file_path, random.Random(seed)
        self.accepted_counts: Counter[str] = Counter()
        self.invoices: list[tuple[Node, Node, str, int]] = []

    def issue_command(self, node: Node, *arguments: object) -> None:
        result = node.try_command(*arguments)
        # An import that holds or lists a row prints its report, and exits with 1.
        if result.returncode == 0 or (arguments[0] in ("import", "bank-statement") and result.stdout):
            self.accepted_counts[str(arguments[0])] += 1

    def import_rows(self, node: Node, command: str, header: str, *rows: str) -> None:
        self.file_path.write_text("\n".join([header, *rows, ""]))
        required_options = [["--collected-customers", "none"]] if command == "import" else [["--yes"]]
        usage = node.try_command(command, "--help").stdout
        options = [part for option in required_options if option[0] in usage for part in option]
        self.issue_command(node, command, self.file_path, *options)

    def import_invoice(self, creditor: Node, debtor: Node, number: str, total: int, open_amount: int) -> None:
        row = f"{debtor.name},{number},{get_day(-20)},{get_day(40)},{total}.00,{open_amount}.00"
        self.import_rows(creditor, "import", "counterparty,number,issue_date,due_date,total,open_amount", row)

    def import_bank_row(self, node: Node, party: str, amount: int, text: str) -> None:
        row = f"{get_day(-self.random.randint(1, 9))},{party},{amount}.00,EUR,{text}"
        self.import_rows(node, "bank-statement", "date,counterparty,amount,currency,text", row)

    def add_invoice(self, index: int) -> None:
        creditor, debtor = self.edges[index % len(self.edges)]
        number, total = f"INV-{1000 + index}", self.random.randint(300, 900)
        match self.random.randrange(4):
            case 0:
                self.import_invoice(creditor, debtor, number, total, total)
            case 1:
                self.import_invoice(creditor, debtor, number, total, total - 100)
            case _:
                self.issue_command(creditor, "invoice", debtor.name, number, total, "--due-date", get_day(30))
        self.invoices.append((creditor, debtor, number, total))

    def change_invoice(self, index: int) -> None:
        creditor, debtor, number, total = self.random.choice(self.invoices[-20:])
        amount, reference = self.random.randint(11, 99), f"REF{5000 + index}"
        part = ["--invoice", number, "--amount", amount]
        match self.random.randrange(12):
            case 0:
                self.issue_command(creditor, "credit-note", debtor.name, reference, amount, "--invoice", number)
            case 1:
                self.issue_command(debtor, "announce-payment", creditor.name, reference, *part)
            case 2:
                self.issue_command(debtor, "announce-payment", creditor.name, reference, *part)
                self.issue_command(creditor, "confirm-payment", debtor.name, reference)
            case 3:
                self.issue_command(debtor, "dispute", creditor.name, reference, *part)
            case 4:
                self.issue_command(creditor, "dispute", debtor.name, reference, *part)
            case 5:
                self.issue_command(debtor, "dispute", creditor.name, reference, *part)
                self.issue_command(debtor, "release", creditor.name, reference)
            case 6:
                self.issue_command(creditor, "confirm-payment", debtor.name, reference, "--unannounced", *part)
            case 7:
                self.import_bank_row(creditor, debtor.name, amount, number)
            case 8:
                self.import_bank_row(creditor, "Parent Holding", amount, f"Invoice {number}")
            case 9:
                self.import_bank_row(creditor, debtor.name, amount, "thanks")
            case 10:
                self.import_bank_row(creditor, debtor.name, amount, number)
                self.import_bank_row(creditor, debtor.name, -amount, f"Return {number}")
            case _:
                self.import_invoice(creditor, debtor, number, total, total - 100 - amount)

    def run_operations(self, first_index: int) -> None:
        for index in range(first_index, first_index + OPERATION_COUNT // 2):
            if index < first_index + len(self.edges) or self.random.random() < 0.25:
                self.add_invoice(index)
            else:
                self.change_invoice(index)

    def decide_transfers(self, node: Node) -> None:
        """Decides every third open transfer."""
        for transfer in node.list_items("transfers")[::3]:
            decision = "returned" if Decimal(transfer["amount"]) < 0 else "dismiss"
            self.issue_command(node, "resolve-transfer", transfer["id"], decision)

    def replace_key(self, node: Node, partners: list[Node]) -> None:
        self.issue_command(node, "replace-key", "--yes")
        if self.accepted_counts["replace-key"]:
            node.load_token()
            wait_until(f"{node.name} has its new key", node.is_ready)
            signing_key = node.send_request("key")["signing_key"]
            for partner in partners:
                self.issue_command(partner, "approve-key", node.name, signing_key)
