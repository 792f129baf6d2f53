"""A stateful fake of Xero, with one organisation's books.

Paths, fields, types and the limit of a payment follow version 21 of the OpenAPI specification. The sign-in and the
tokens follow Xero's guide to PKCE and its FAQ. The keys' lifetime and the rate limit follow third parties' accounts.
Its clock advances only on request. As a program, it prints its origin, and `POST /control/METHOD` calls a method.
"""

import base64
import hashlib
import json
import re
import sys
import threading
import time
import uuid
from collections.abc import Callable
from datetime import UTC, date, datetime
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlencode, urlsplit

Record = dict[str, Any]

CLIENT_ID, REDIRECT_URI, CLEARING_CODE = "CLIENT", "http://localhost/sinbrook", "CLEAR"
TOKEN_LIFETIME_SECONDS, KEY_LIFETIME_SECONDS, CALLS_PER_MINUTE = 1800, 360, 60
SCOPES = {
    "Organisation Accounts": "accounting.settings",
    "Contacts": "accounting.contacts",
    "Invoices CreditNotes": "accounting.invoices",
    "Payments Overpayments Prepayments": "accounting.payments",
    "BankTransactions": "accounting.banktransactions",
}
# The resource of each type of document, and the type of its payments.
DOCUMENT_TYPES = {
    "ACCREC": ("Invoices", "ACCRECPAYMENT"),
    "ACCPAY": ("Invoices", "ACCPAYPAYMENT"),
    "ACCRECCREDIT": ("CreditNotes", "ARCREDITPAYMENT"),
    "ACCPAYCREDIT": ("CreditNotes", "APCREDITPAYMENT"),
    "RECEIVE-OVERPAYMENT": ("Overpayments", "AROVERPAYMENTPAYMENT"),
    "SPEND-OVERPAYMENT": ("Overpayments", "APOVERPAYMENTPAYMENT"),
    "RECEIVE-PREPAYMENT": ("Prepayments", "ARPREPAYMENTPAYMENT"),
}


class HttpError(Exception):
    def __init__(self, status: int, body: Record, retry_after: int | None = None) -> None:
        self.status, self.body, self.retry_after = status, body, retry_after


def validate(condition: object, message: str) -> None:
    if not condition:
        raise HttpError(
            400, {"Type": "ValidationException", "Elements": [{"ValidationErrors": [{"Message": message}]}]}
        )


def encode_value(value: date | Decimal) -> str | float:
    if isinstance(value, Decimal):
        return float(value)
    return f"/Date({int(datetime(value.year, value.month, value.day, tzinfo=UTC).timestamp())}000+0000)/"


def matches_condition(record: Record, condition: str) -> bool:
    if match := re.fullmatch(r"Date>=DateTime\((\d+),(\d+),(\d+)\)", condition):
        return bool(record["Date"] >= date(*map(int, match.groups())))
    if match := re.fullmatch(r'(\w+)\.StartsWith\("(.*)"\)', condition):
        return bool(record[match[1]].startswith(match[2]))
    if match := re.fullmatch(r'(\w+)=="(.*)"', condition):
        return bool(record[match[1]] == match[2])
    validate(condition.endswith("!=null"), f"The fake lacks the condition {condition}.")
    return condition.removesuffix("!=null") in record


def get_open_field(document: Record) -> str:
    return "AmountDue" if "InvoiceID" in document else "RemainingCredit"


class Books:
    def __init__(self) -> None:
        accounts = [
            {"AccountID": code.lower(), "Code": code, "Type": "BANK", "Status": "ACTIVE", "CurrencyCode": "EUR"}
            for code in [CLEARING_CODE, "BANK", "SECOND"]
        ]
        resources = "Invoices CreditNotes Overpayments Prepayments Payments Contacts BankTransactions"
        self.records: dict[str, list[Record]] = {"Accounts": accounts, **{name: [] for name in resources.split()}}
        self.organisation: Record = {"BaseCurrency": "EUR"}
        self.change_count = 0

    def update_record(self, record: Record, **fields: object) -> Record:
        self.change_count += 1
        record.update(fields, UpdatedDateUTC=f"/Date({self.change_count}+0000)/")
        return record

    def add_record(self, resource: str, **fields: object) -> Record:
        self.records[resource].append({f"{resource[:-1]}ID": str(uuid.UUID(int=self.change_count))})
        return self.update_record(self.records[resource][-1], **fields)

    def find_record(self, resource: str, link: Record) -> Record:
        field = f"{resource[:-1]}ID"
        return next(record for record in self.records[resource] if record[field] == link[field])

    def add_document(self, kind: str, name: str, number: str, amount: object, day: object, **fields: object) -> Record:
        contacts = [contact for contact in self.records["Contacts"] if contact["Name"] == name]
        contact = contacts[0] if contacts else self.add_record("Contacts", Name=name)
        resource, total = DOCUMENT_TYPES[kind][0], Decimal(str(amount))
        document = self.add_record(resource, Type=kind, Contact=contact, Total=total, Status="AUTHORISED")
        document |= {get_open_field(document): total, "Date": date.fromisoformat(str(day)), "CurrencyCode": "EUR"}
        document |= {f"{resource[:-1]}Number": number} if number else {}
        document |= {
            key: date.fromisoformat(str(value)) if key == "DueDate" else value for key, value in fields.items()
        }
        return document

    def reduce_document(self, document: Record, amount: Decimal) -> None:
        document[get_open_field(document)] -= amount
        self.update_record(document, Status="AUTHORISED" if document[get_open_field(document)] else "PAID")

    def check_date(self, text: str) -> date:
        day = date.fromisoformat(text)
        validate(day > self.organisation.get("EndOfYearLockDate", date.min), "The date is before the lock date.")
        return day

    def check_amount(self, document: Record, amount: Decimal) -> None:
        validate(document["Status"] == "AUTHORISED", "Payments can only be made against authorised documents.")
        validate(0 < amount <= document[get_open_field(document)], "The amount exceeds the amount outstanding.")

    def create_payment(self, request: Record) -> Record:
        (kind,) = {"Invoice", "CreditNote", "Overpayment", "Prepayment"} & request.keys()
        document, day = self.find_record(f"{kind}s", request[kind]), self.check_date(request["Date"])
        self.check_amount(document, request["Amount"])
        self.reduce_document(document, request["Amount"])
        link = {"InvoiceID": document[f"{kind}ID"], "Contact": document["Contact"]}
        fields = {key: request[key] for key in ["Amount", "Account", "Reference", "IsReconciled"] if key in request}
        payment_type = DOCUMENT_TYPES[document["Type"]][1]
        return self.add_record(
            "Payments", PaymentType=payment_type, Status="AUTHORISED", Date=day, Invoice=link, **fields
        )

    def delete_payment(self, payment: Record) -> None:
        self.reduce_document(self.find_record("Invoices", payment["Invoice"]), -payment["Amount"])
        self.update_record(payment, Status="DELETED")

    def create_overpayment(self, request: Record) -> Record:
        (item,), name = request["LineItems"], self.find_record("Contacts", request["Contact"])["Name"]
        day, account = self.check_date(request["Date"]), self.find_record("Accounts", request["BankAccount"])
        fields = {"LineItems": [item], "BankAccount": account}
        overpayment = self.add_document(request["Type"], name, "", item["LineAmount"], day, **fields)
        return self.add_record("BankTransactions", **overpayment)

    def create_allocation(self, overpayment_id: str, request: Record) -> Record:
        overpayment = self.find_record("Overpayments", {"OverpaymentID": overpayment_id})
        documents = [overpayment, self.find_record("Invoices", request["Invoice"])]
        validate(self.check_date(request["Date"]) >= max(item["Date"] for item in documents), "The date is too early.")
        for document in documents:
            self.check_amount(document, request["Amount"])
        for document in documents:
            self.reduce_document(document, request["Amount"])
        return request

    def record_transfer(self, kind: str, number: str, amount: object, day: object, account: str = "bank") -> Record:
        """Reconciles a row of a bank statement with an invoice or a bill."""
        (invoice,) = [
            item for item in self.records["Invoices"] if (item["Type"], item["InvoiceNumber"]) == (kind, number)
        ]
        request = {"Invoice": invoice, "Account": {"AccountID": account}, "Date": str(day), "IsReconciled": True}
        return self.create_payment({**request, "Amount": Decimal(str(amount))})

    def list_open_amounts(self, kind: str, name: str) -> dict[str, Decimal]:
        return {
            item["InvoiceNumber"]: item["AmountDue"]
            for item in self.records["Invoices"]
            if (item["Type"], item["Contact"]["Name"], item["Status"], item["CurrencyCode"])
            == (kind, name, "AUTHORISED", "EUR")
        }

    def list_set_offs(self) -> list[tuple[str, Decimal]]:
        """Returns the description of each record on the clearing account, and the amount that it adds to it."""
        payments = [
            (item["Reference"], item["Amount"], item["PaymentType"].startswith(("ACCREC", "AP")))
            for item in self.records["Payments"]
            if (item["Account"]["AccountID"], item["Status"]) == (CLEARING_CODE.lower(), "AUTHORISED")
        ]
        overpayments = [
            (item["LineItems"][0]["Description"], item["Total"], item["Type"].startswith("RECEIVE"))
            for item in self.records["Overpayments"]
            if item.get("BankAccount", {}).get("Code") == CLEARING_CODE
        ]
        return [(text, amount if is_receipt else -amount) for text, amount, is_receipt in payments + overpayments]


class Xero(ThreadingHTTPServer):
    def __init__(self, host: str) -> None:
        super().__init__((host, 0), Handler)
        self.origin, self.books, self.lock = f"http://{host}:{self.server_port}", Books(), threading.RLock()
        self.now, self.max_page_size, self.tenant_names = 0, 1000, ["Books"]
        # The sign-in of each code, the expiry of each token, and the expiry, the request and the response of each key.
        self.sign_ins: dict[str, Record] = {}
        self.token_expiries: dict[str, float] = {}
        self.keys: dict[str, tuple[int, object, Record | HttpError]] = {}
        self.scopes: list[str] = []
        self.call_count, self.retry_at, self.early_retry_count = 0, 0.0, 0
        # Each gets the method, the last part of the path and the query. A true result closes the connection.
        self.before_request: Callable[[str, str, Record], object] = lambda *_: False
        self.after_request: Callable[[str, str, Record], object] = lambda *_: False
        # A request fails after it has created this many records.
        self.max_created_count: int | None = None

    def advance_clock(self, seconds: int) -> None:
        self.now, self.call_count = self.now + seconds, 0

    def sign_in(self, url: str) -> str:
        """Returns the address at which a browser would end."""
        assert url.startswith(f"{self.origin}/identity/connect/authorize?"), url
        query, code = dict(parse_qsl(urlsplit(url).query)), uuid.uuid4().hex
        names = ["response_type", "client_id", "redirect_uri", "code_challenge_method"]
        assert [query[name] for name in names] == ["code", CLIENT_ID, REDIRECT_URI, "S256"]
        self.sign_ins[code], self.scopes = query, query["scope"].split()
        return f"{REDIRECT_URI}?{urlencode({'code': code, 'scope': query['scope'], 'state': query['state']})}"

    def issue_tokens(self, form: Record) -> Record:
        if form["grant_type"] == "authorization_code":
            challenge = base64.urlsafe_b64encode(hashlib.sha256(form["code_verifier"].encode()).digest()).rstrip(b"=")
            is_valid = self.sign_ins.pop(form["code"], {}).get("code_challenge") == challenge.decode()
            is_valid &= form["redirect_uri"] == REDIRECT_URI and 43 <= len(form["code_verifier"]) <= 128
        else:
            expiry = self.token_expiries.get(form["refresh_token"], 0)
            is_valid = expiry > self.now and form["refresh_token"].startswith("refresh")
            self.token_expiries[form["refresh_token"]] = min(expiry, self.now + TOKEN_LIFETIME_SECONDS)
        if not (is_valid and form["client_id"] == CLIENT_ID and "offline_access" in self.scopes):
            raise HttpError(400, {"error": "invalid_grant"})
        self.tokens = {f"{kind}_token": f"{kind}-{uuid.uuid4().hex}" for kind in ["access", "refresh"]}
        for token, lifetime in zip(self.tokens.values(), [TOKEN_LIFETIME_SECONDS, 60 * 86_400], strict=True):
            self.token_expiries[token] = self.now + lifetime
        return {**self.tokens, "expires_in": TOKEN_LIFETIME_SECONDS, "token_type": "Bearer"}

    def count_call(self) -> None:
        """One second of real time stands for the rest of a minute."""
        self.early_retry_count += time.monotonic() < self.retry_at
        self.call_count += 1
        if self.call_count > CALLS_PER_MINUTE:
            self.call_count, self.retry_at = 0, time.monotonic() + 1
            raise HttpError(429, {}, retry_after=1)

    def list_page(self, resource: str, query: Record) -> Record:
        if resource == "Organisation":
            return {"Organisations": [self.books.organisation]}
        conditions = query["where"].split(" AND ") if "where" in query else []
        records = [
            record
            for record in self.books.records[resource]
            if all(matches_condition(record, condition) for condition in conditions)
            and ("Statuses" not in query or record["Status"] in query["Statuses"].split(","))
            and (record.get("ContactStatus") != "ARCHIVED" or query.get("includeArchived") == "true")
        ]
        if "page" not in query:
            return {resource: records}
        records.sort(key=lambda record: record[query["order"]])
        page, size = int(query["page"]), min(int(query.get("pageSize", 100)), self.max_page_size)
        pagination = {"page": page, "pageSize": size, "pageCount": -(-len(records) // size), "itemCount": len(records)}
        return {"pagination": pagination, resource: records[(page - 1) * size : page * size]}

    def create_records(self, parts: list[str], body: bytes) -> Record:
        create_record: Callable[[Record], Record] = {
            "Payments": self.books.create_payment,
            "BankTransactions": self.books.create_overpayment,
            "Allocations": lambda request: self.books.create_allocation(parts[1], request),
        }[parts[-1]]
        requests = json.loads(body, parse_float=Decimal)[parts[-1]]
        records = [create_record(request) for request in requests[: self.max_created_count]]
        if len(records) < len(requests):
            raise HttpError(500, {"Message": "An error occurred in Xero."})
        return {parts[-1]: records}

    def create_once(self, key: str, parts: list[str], body: bytes) -> Record:
        if self.keys.get(key, (0,))[0] <= self.now:
            try:
                self.keys[key] = (self.now + KEY_LIFETIME_SECONDS, (parts, body), self.create_records(parts, body))
            except HttpError as error:
                self.keys[key] = (self.now + KEY_LIFETIME_SECONDS, (parts, body), error)
        _, request, response = self.keys[key]
        if request != (parts, body) or len(key) > 128:
            raise HttpError(400, {"Message": "The key is too long, or belongs to a different request."})
        if isinstance(response, HttpError):
            raise response
        return response

    def handle_call(self, method: str, path: str, query: Record, headers: Record, body: bytes) -> object:
        if path.startswith("/control/"):
            name, (arguments, options) = path.removeprefix("/control/"), json.loads(body)
            return getattr(self if hasattr(self, name) else self.books, name)(*arguments, **options)
        if (method, path) == ("POST", "/connect/token"):
            return self.issue_tokens(dict(parse_qsl(body.decode())))
        token = headers["authorization"].removeprefix("Bearer ")
        if not token.startswith("access") or self.token_expiries.get(token, 0) <= self.now:
            raise HttpError(401, {"Detail": f"TokenExpired: {token}"})
        if path == "/connections":
            tenants = [{"tenantId": name.lower(), "tenantName": name} for name in self.tenant_names]
            others = [{"tenantId": "practice", "tenantType": "PRACTICE", "tenantName": None}]
            return others + [{**tenant, "tenantType": "ORGANISATION"} for tenant in tenants]
        parts = path.removeprefix("/api.xro/2.0/").split("/")
        scope = next(scope for resources, scope in SCOPES.items() if parts[0] in resources.split())
        has_scope = scope in self.scopes or (method == "GET" and f"{scope}.read" in self.scopes)
        if headers["xero-tenant-id"] != "books" or not has_scope or headers["accept"] != "application/json":
            raise HttpError(403, {"Detail": "AuthenticationUnsuccessful"})
        self.count_call()
        if method == "GET":
            return self.list_page(parts[0], query)
        return self.create_once(headers["idempotency-key"], parts, body)


class Handler(BaseHTTPRequestHandler):
    server: Xero

    def do_GET(self) -> None:
        url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("content-length", 0)))
        query, headers = dict(parse_qsl(url.query)), {name.lower(): value for name, value in self.headers.items()}
        summary, head = (self.command, url.path.rsplit("/", 1)[1], query), "HTTP/1.0 200 OK"
        with self.server.lock:
            try:
                if self.server.before_request(*summary):
                    return
                result = self.server.handle_call(self.command, url.path, query, headers, body)
            except HttpError as error:
                result, head = error.body, f"HTTP/1.0 {error.status} Error"
                head += f"\r\nRetry-After: {error.retry_after}" if error.retry_after else ""
            response = f"{head}\r\nConnection: close\r\n\r\n{json.dumps(result, default=encode_value)}"
            if not self.server.after_request(*summary):
                self.wfile.write(response.encode())

    do_POST = do_PUT = do_GET


if __name__ == "__main__":
    with Xero(sys.argv[1]) as server:
        print(server.origin, flush=True)
        server.serve_forever()
