"""A real Tryton server, and what a bookkeeper does in it."""

import base64
import json
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

from nodes import send_request, wait_until

PASSWORD = "rye-and-barley-17"


def encode_value(value: date | Decimal) -> dict[str, Any]:
    if isinstance(value, date):
        return {"__class__": "date", "year": value.year, "month": value.month, "day": value.day}
    return {"__class__": "Decimal", "decimal": str(value)}


def decode_value(value: dict[str, Any]) -> object:
    if value.get("__class__") == "date":
        return date(value["year"], value["month"], value["day"])
    return Decimal(value["decimal"]) if value.get("__class__") == "Decimal" else value


class Books:
    def __init__(self, url: str) -> None:
        self.url, self.headers = url, {"content-type": "application/json"}
        user_id, token = self.call("common.db.login", "admin", {"password": PASSWORD})[:2]
        self.headers["authorization"] = "Session " + base64.b64encode(f"admin:{user_id}:{token}".encode()).decode()
        self.context = self.call("model.res.user.get_preferences", True, {})
        kinds = ["receivable", "payable", "revenue", "expense"]
        self.accounts = {
            kind: self.find_id("account.account", [f"type.{kind}", "=", True], ["closed", "!=", True]) for kind in kinds
        }
        self.accounts |= {code: self.find_id("account.account", ["code", "=", code]) for code in ["BANK", "CLEARING"]}
        self.journals = {
            kind: self.find_id("account.journal", ["type", "=", kind]) for kind in ["revenue", "expense", "cash"]
        }
        self.currency = self.find_id("currency.currency", ["code", "=", "EUR"])
        self.parties: dict[str, tuple[int, int]] = {}

    def call(self, method: str, *parameters: object) -> Any:  # noqa: ANN401
        body = json.dumps({"id": 1, "method": method, "params": parameters}, default=encode_value).encode()
        response = json.loads(send_request("POST", f"{self.url}/rpc/", self.headers, body), object_hook=decode_value)
        if response.get("error", [None])[0] == "UserWarning":
            # The bookkeeper confirms, for example a due date in the past.
            self.call_model("res.user.warning.skip", response["error"][1][0], False)
            return self.call(method, *parameters)
        assert "error" not in response, response["error"]
        return response["result"]

    def call_model(self, method: str, *parameters: object) -> Any:  # noqa: ANN401
        return self.call(f"model.{method}", *parameters, self.context)

    def list_records(self, model: str, fields: str, *domain: object) -> list[dict[str, Any]]:
        return list(self.call_model(f"{model}.search_read", domain, 0, None, [["id", "ASC"]], fields.split()))

    def find_id(self, model: str, *domain: object) -> int:
        return int(self.list_records(model, "id", *domain)[0]["id"])

    def run_wizard(self, name: str, model: str, ids: list[int], state: str, values: dict[str, object]) -> None:
        context = {**self.context, "active_model": model, "active_ids": ids, "active_id": ids[0]}
        self.call(f"wizard.{name}.execute", self.call(f"wizard.{name}.create", context)[0], values, state, context)

    def get_party(self, name: str) -> tuple[int, int]:
        """Returns the party and its address, which it creates if they are new."""
        if name not in self.parties:
            (party,) = self.call_model("party.party.create", [{"name": name, "addresses": [["create", [{}]]]}])
            self.parties[name] = party, self.find_id("party.address", ["party", "=", party])
        return self.parties[name]

    def post_invoice(self, party_name: str, amount: Decimal, day: date, supplier_number: str | None = None) -> str:
        """Posts a sale, or with `supplier_number` a bill, that is due in 14 days. Returns the issuer's number."""
        kind, account, journal = ("in", "payable", "expense") if supplier_number else ("out", "receivable", "revenue")
        party, address = self.get_party(party_name)
        line = {"account": self.accounts[journal], "quantity": 1, "unit_price": amount, "currency": self.currency}
        values = {"type": kind, "party": party, "invoice_address": address, "reference": supplier_number}
        values |= {"currency": self.currency, "journal": self.journals[journal], "account": self.accounts[account]}
        dates = {"invoice_date": day, "payment_term_date": day + timedelta(days=14)}
        ids = self.call_model("account.invoice.create", [{**values, **dates, "lines": [["create", [line]]]}])
        self.call_model("account.invoice.post", ids)
        return supplier_number or str(self.call_model("account.invoice.read", ids, ["number"])[0]["number"])

    def post_transfer(
        self,
        party_name: str,
        amount: Decimal,
        day: date,
        number: str | None = None,
        description: str = "",
        bank: str = "BANK",
    ) -> None:
        """Books a receipt, or with a negative `amount` a payment, and applies it to the invoice with `number`."""
        party, account = self.get_party(party_name)[0], self.accounts["receivable" if amount > 0 else "payable"]
        debit, credit = max(amount, Decimal(0)), max(-amount, Decimal(0))
        lines = [
            {"account": account, "party": party, "debit": credit, "credit": debit, "description": description},
            {"account": self.accounts[bank], "debit": debit, "credit": credit},
        ]
        period = self.find_id("account.period", ["start_date", "<=", day], ["end_date", ">=", day])
        move = {"journal": self.journals["cash"], "period": period, "date": day, "lines": [["create", lines]]}
        (move_id,) = self.call_model("account.move.create", [move])
        self.call_model("account.move.post", [move_id])
        if number:
            line = self.find_id("account.move.line", ["move", "=", move_id], ["account", "=", account])
            domain = [
                ["number" if amount > 0 else "reference", "=", number],
                ["party", "=", party],
                ["account", "=", account],
            ]
            (invoice,) = self.list_records("account.invoice", "amount_to_pay lines_to_pay payment_lines", *domain)
            self.call_model("account.invoice.write", [invoice["id"]], {"payment_lines": [["add", [line]]]})
            if invoice["amount_to_pay"] == abs(amount):
                ids = [line, *invoice["lines_to_pay"], *invoice["payment_lines"]]
                self.run_wizard("account.move.reconcile_lines", "account.move.line", ids, "start", {})

    def list_open_amounts(self, party_name: str, kind: str) -> dict[str, Decimal]:
        """Returns what Tryton shows as open of each unpaid invoice of `kind`, by its issuer's number."""
        domain = [["party.name", "=", party_name], ["type", "=", kind], ["state", "=", "posted"]]
        invoices = self.list_records("account.invoice", "number reference amount_to_pay", *domain)
        return {invoice["reference"] or invoice["number"]: invoice["amount_to_pay"] for invoice in invoices}

    def sum_lines(self, *domain: object) -> Decimal:
        lines = self.list_records("account.move.line", "debit credit", *domain)
        return sum((line["debit"] - line["credit"] for line in lines), Decimal(0))

    def list_set_offs(self) -> list[dict[str, Any]]:
        return self.list_records("account.move", "date description state", ["journal.code", "=", "SO"])


@contextmanager
def run_tryton(directory: Path) -> Iterator[str]:
    """Runs a server with a copy of the template, and yields the URL of that database."""
    directory.mkdir()
    shutil.copy(os.environ["TRYTON_TEMPLATE"], directory / "firm.sqlite")
    with socket.create_server(("127.0.2.1", 0)) as listener:
        address = "{}:{}".format(*listener.getsockname())
    settings = {"DATABASE__PATH": str(directory), "DATABASE__URI": "sqlite://", "WEB__LISTEN": address}
    environment = {**os.environ, **{f"TRYTOND_{name}": value for name, value in settings.items()}}
    with (
        (directory / "log").open("w") as log,
        subprocess.Popen(["trytond", "-d", "firm"], env=environment, stderr=log) as process,
    ):
        try:
            yield f"http://{address}/firm"
        finally:
            process.kill()


def open_books(url: str) -> Books:
    return wait_until("Tryton answers", lambda: Books(url))
