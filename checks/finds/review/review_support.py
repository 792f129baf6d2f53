"""Shared setup of the connector scripts: two real nodes, a mock of Xero, and a client of a real Tryton server."""

import base64
import contextlib
import json
import os
import re
import shutil
import subprocess
import threading
import time
import urllib.request
import uuid
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import driver

TRYTON_PASSWORD = "rye-and-barley-17"


def report_result(description, expected, got):
    """Print one comparison, and return True if it fails."""
    print(f"{description}\n  expected: {expected}\n  got:      {got}", flush=True)
    return expected != got


class Pair(driver.Network):
    """The nodes Mill and Bakery with one trustline and a shared, adjustable clock. Xero's origin is a loopback port."""

    def __init__(self, base_port):
        super().__init__(0, base_port)
        self.nodes = [self.add_node("Mill"), self.add_node("Bakery")]
        self.mill, self.bakery = self.nodes
        self.xero_port, self.tryton_port = self.allocate_ports(1), self.allocate_ports(1)

    def start_nodes(self):
        driver.install_preload(self)
        for node in self.nodes:
            node.environment["SINBROOK_XERO_ORIGIN"] = f"http://127.0.0.1:{self.xero_port}"
            # The clock starts at the next 12:00 UTC, so that no cut-off passes unless a script advances it.
            node.control[0] = (43200 - int(time.time())) % 86400
        self.create_nodes()
        self.open_trustlines([(0, 1)])
        assert self.wait_until_synced(30)
        for node, peer in [self.nodes, self.nodes[::-1]]:
            self.run_checked(node, "set-off", peer.name, "--payment-run", "on")

    def run_checked(self, node, *arguments):
        result = node.run_command(*arguments)
        assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout

    def get_day(self, day_offset=0):
        return datetime.fromtimestamp(time.time() + self.mill.control[0], UTC).date() + timedelta(day_offset)

    def advance_day(self):
        assert self.wait_until_synced(30)
        driver.advance_days(self, 1)
        assert self.wait_until_synced(30)

    def connect_program(self, node, program):
        body = {"program": program, "posting_delay_days": 1, "collected_customers": "none"}
        status, result = node.send_request("PUT", "/v1/connector", body, 120)
        assert status == 200, f"PUT /v1/connector: {status} {result}"
        assert self.wait_until_synced(30)
        return result

    def connect_xero(self, node, client_id="CLIENT"):
        _, authorization = node.send_request("POST", "/v1/connector/xero-authorization", {"client_id": client_id})
        assert authorization["url"].startswith(f"http://127.0.0.1:{self.xero_port}/"), authorization
        state = dict(parse_qsl(urlsplit(authorization["url"]).query))["state"]
        settings = {
            "client_id": client_id,
            "code_verifier": authorization["code_verifier"],
            "clearing_account": "877",
            "redirect_url": f"http://localhost/sinbrook?code={node.name}&state={state}",
        }
        return self.connect_program(node, {"xero": settings})

    def connect_tryton(self, url):
        settings = {
            "url": url,
            "user": "connector",
            "password": TRYTON_PASSWORD,
            "clearing_account": "CLEARING",
            "journal": "SO",
        }
        return self.connect_program(self.mill, {"tryton": settings})

    def run_connector(self, node=None):
        status, result = (node or self.mill).send_request("POST", "/v1/connector/run", None, 120)
        assert status == 200, f"POST /v1/connector/run: {status} {result}"
        assert self.wait_until_synced(30)
        return result

    def list_open_amounts(self, direction):
        """Return the remainders of Mill's unpaid invoices of direction, by number."""
        return {
            item["number"]: item["remainder"]
            for item in self.mill.list_items(f"/v1/invoices?status=unpaid&direction={direction}")
        }

    def get_set_off_total(self):
        return sum((Decimal(item["amount"]) for item in self.mill.list_items("/v1/notices")), Decimal("0.00"))


def encode_xero_value(value):
    if isinstance(value, date):
        return f"/Date({(value - date(1970, 1, 1)).days * 86_400_000}+0000)/"
    return float(value)


class XeroOrganisation:
    """The records of one tenant."""

    def __init__(self):
        self.records = {
            name: []
            for name in [
                "Invoices",
                "CreditNotes",
                "Overpayments",
                "Prepayments",
                "Payments",
                "Contacts",
                "BankTransactions",
            ]
        }
        self.records["Accounts"] = [
            {"AccountID": "clearing", "Code": "877", "Type": "BANK", "Status": "ACTIVE", "CurrencyCode": "EUR"}
        ]
        self.version, self.call_count = 0, 0

    def update_record(self, record, **fields):
        self.version += 1
        record.update(fields, UpdatedDateUTC=f"/Date({self.version}+0000)/")
        return record

    def add_record(self, resource, **fields):
        self.records[resource].append(self.update_record({resource[:-1] + "ID": str(uuid.uuid4())}, **fields))
        return self.records[resource][-1]

    def get_contact(self, name):
        contacts = [contact for contact in self.records["Contacts"] if contact["Name"] == name]
        return contacts[0] if contacts else self.add_record("Contacts", Name=name, ContactStatus="ACTIVE")

    def add_invoice(self, kind, name, number, amount, day, **fields):
        fields = {"CurrencyCode": "EUR", "DueDate": day + timedelta(30), **fields}
        return self.add_record(
            "Invoices",
            Type=kind,
            Contact=self.get_contact(name),
            InvoiceNumber=number,
            Status="AUTHORISED",
            Date=day,
            Total=Decimal(amount),
            AmountDue=Decimal(amount),
            **fields,
        )

    def add_credit_note(self, kind, name, number, amount, day, **fields):
        return self.add_record(
            "CreditNotes",
            Type=kind,
            Contact=self.get_contact(name),
            CreditNoteNumber=number,
            Status="AUTHORISED",
            Date=day,
            Total=Decimal(amount),
            RemainingCredit=Decimal(amount),
            **{"CurrencyCode": "EUR", **fields},
        )

    def pay_invoice(self, invoice, amount, day, account_id, **fields):
        assert 0 < amount <= invoice["AmountDue"]
        remainder = invoice["AmountDue"] - amount
        self.update_record(invoice, AmountDue=remainder, Status="AUTHORISED" if remainder else "PAID")
        link = {"InvoiceID": invoice["InvoiceID"], "Contact": invoice["Contact"]}
        return self.add_record(
            "Payments",
            PaymentType=invoice["Type"] + "PAYMENT",
            Status="AUTHORISED",
            Date=day,
            Amount=amount,
            Account={"AccountID": account_id},
            Invoice=link,
            **fields,
        )

    def add_receipt(self, day):
        """Add a reconciled receipt of a firm outside the network, which advances the connector's posted day."""
        invoice = self.add_invoice("ACCREC", "Market", f"C-{self.version}", 5, day)
        self.pay_invoice(invoice, Decimal(5), day, "bank", IsReconciled=True)

    def create_record(self, resource, request):
        day = date.fromisoformat(request["Date"])
        if resource == "Payments":
            (invoice,) = [
                item for item in self.records["Invoices"] if item["InvoiceID"] == request["Invoice"]["InvoiceID"]
            ]
            return self.pay_invoice(
                invoice, request["Amount"], day, request["Account"]["AccountID"], Reference=request["Reference"]
            )
        assert resource == "BankTransactions", f"the mock cannot create {resource}"
        (contact,) = [item for item in self.records["Contacts"] if item["ContactID"] == request["Contact"]["ContactID"]]
        amount = request["LineItems"][0]["LineAmount"]
        overpayment = self.add_record(
            "Overpayments",
            Type=request["Type"],
            Contact=contact,
            Status="AUTHORISED",
            Date=day,
            Total=amount,
            RemainingCredit=amount,
            CurrencyCode="EUR",
            LineItems=request["LineItems"],
        )
        return self.add_record("BankTransactions", **overpayment, BankAccount=request["BankAccount"])

    def list_page(self, resource, query):
        if resource == "Organisation":
            return {"Organisations": [{"BaseCurrency": "EUR"}]}
        records = [
            item
            for item in self.records[resource]
            if all(is_match(item, text) for text in query.get("where", "").split(" AND "))
        ]
        records = [
            item for item in records if "Statuses" not in query or item["Status"] in query["Statuses"].split(",")
        ]
        if "IDs" in query:
            records = [item for item in records if item[resource[:-1] + "ID"] in query["IDs"].split(",")]
        # getContacts of the specification lists ARCHIVED contacts only with includeArchived=true.
        if resource == "Contacts" and query.get("includeArchived", "").lower() != "true":
            records = [item for item in records if item["ContactStatus"] != "ARCHIVED"]
        page, size = int(query.get("page", 1)), min(1000, int(query.get("pageSize", 100)))
        pagination = {"page": page, "pageSize": size, "pageCount": -(-len(records) // size), "itemCount": len(records)}
        return {"pagination": pagination, resource: records[(page - 1) * size : page * size]}


def is_match(record, condition):
    if match := re.fullmatch(r"Date>=DateTime\((\d+),(\d+),(\d+)\)", condition):
        return record["Date"] >= date(*map(int, match.groups()))
    if match := re.fullmatch(r'(\w+)\.StartsWith\("(.*)"\)', condition):
        return record.get(match[1], "").startswith(match[2])
    if match := re.fullmatch(r'(\w+)=="(.*)"', condition):
        return record[match[1]] == match[2]
    assert not condition or condition.endswith("!=null"), f"the mock lacks the condition {condition}"
    return not condition or condition.removesuffix("!=null") in record


class XeroMock(ThreadingHTTPServer):
    """One tenant for each node name. A token has the form CLIENT_ID:TENANT."""

    def __init__(self, pair, daily_limit=5000):
        super().__init__(("127.0.0.1", pair.xero_port), XeroHandler)
        self.organisations, self.lock = {node.name: XeroOrganisation() for node in pair.nodes}, threading.Lock()
        self.read_time = lambda: time.time() + pair.mill.control[0]
        self.daily_limit, self.window_start, self.idempotency_keys = daily_limit, self.read_time(), {}
        self.token_request_count = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_call(self, method, path, query, headers, body):
        """Return (status, headers, body)."""
        if path == "/connect/token":
            form = dict(parse_qsl(body.decode()))
            token = form.get("refresh_token") or f"{form['client_id']}:{form['code']}"
            self.token_request_count += 1
            return 200, {}, {"access_token": token, "refresh_token": token, "expires_in": 1800}
        client_id, tenant = headers["authorization"].removeprefix("Bearer ").split(":")
        if path == "/connections":
            return 200, {}, [{"tenantId": tenant, "tenantType": "ORGANISATION", "tenantName": tenant}]
        organisation, resource, now = self.organisations[tenant], path.rsplit("/", 1)[1], self.read_time()
        if now >= self.window_start + 86400:
            self.window_start = now
            for item in self.organisations.values():
                item.call_count = 0
        if organisation.call_count >= self.daily_limit:
            retry_after = int(self.window_start + 86400 - now) + 1
            return 429, {"Retry-After": retry_after, "X-Rate-Limit-Problem": "day", "X-DayLimit-Remaining": 0}, {}
        organisation.call_count += 1
        limit_headers = {"X-DayLimit-Remaining": self.daily_limit - organisation.call_count}
        if method == "GET":
            return 200, limit_headers, organisation.list_page(resource, query)
        # An idempotency key belongs to the app, not to the tenant, and expires after 6 minutes.
        key, request = (client_id, headers["idempotency-key"]), (tenant, path, body)
        if self.idempotency_keys.get(key, (0,))[0] <= now:
            records = [
                organisation.create_record(resource, item) for item in json.loads(body, parse_float=Decimal)[resource]
            ]
            self.idempotency_keys[key] = (now + 360, request, {resource: records})
        if self.idempotency_keys[key][1] != request:
            return 400, limit_headers, {"Message": "the idempotency key belongs to another request"}
        return 200, limit_headers, self.idempotency_keys[key][2]


class XeroHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("content-length", 0)))
        with self.server.lock:
            status, headers, result = self.server.handle_call(
                self.command, url.path, dict(parse_qsl(url.query)), self.headers, body
            )
            content = json.dumps(result, default=encode_xero_value).encode()
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(content), "Connection": "close"}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(content)

    do_POST = do_PUT = do_GET

    def log_message(self, *_):
        pass


def encode_tryton_value(value):
    if isinstance(value, date):
        return {"__class__": "date", "year": value.year, "month": value.month, "day": value.day}
    return {"__class__": "Decimal", "decimal": str(value)}


class TrytonClient:
    """The bookkeeper's session."""

    def __init__(self, url):
        self.url, self.headers = url, {"content-type": "application/json"}
        user_id, token = self.call("common.db.login", "admin", {"password": TRYTON_PASSWORD})[:2]
        self.headers["authorization"] = "Session " + base64.b64encode(f"admin:{user_id}:{token}".encode()).decode()
        self.context, self.party_ids = self.call("model.res.user.get_preferences", True, {}), {}

    def call(self, method, *parameters):
        body = json.dumps({"id": 1, "method": method, "params": parameters}, default=encode_tryton_value).encode()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        decode_value = lambda value: Decimal(value["decimal"]) if value.get("__class__") == "Decimal" else value
        response = json.load(
            opener.open(urllib.request.Request(self.url + "/rpc/", body, self.headers)), object_hook=decode_value
        )
        if response.get("error", [None])[0] == "UserWarning":
            self.call_model("res.user.warning.skip", response["error"][1][0], False)
            return self.call(method, *parameters)
        assert "error" not in response, response["error"]
        return response["result"]

    def call_model(self, method, *parameters):
        return self.call("model." + method, *parameters, self.context)

    def list_records(self, model, fields, *domain):
        return self.call_model(model + ".search_read", domain, 0, None, [["id", "ASC"]], fields.split())

    def find_id(self, model, *domain):
        return self.list_records(model, "id", *domain)[0]["id"]

    def find_account(self, kind):
        return self.find_id("account.account", ["type." + kind, "=", True], ["closed", "!=", True])

    def get_party(self, name):
        if name not in self.party_ids:
            (self.party_ids[name],) = self.call_model(
                "party.party.create", [{"name": name, "addresses": [["create", [{}]]]}]
            )
        return self.party_ids[name]

    def run_wizard(self, name, model, ids, state, values):
        context = {**self.context, "active_model": model, "active_ids": ids, "active_id": ids[0]}
        self.call(f"wizard.{name}.execute", self.call(f"wizard.{name}.create", context)[0], values, state, context)

    def post_invoice(self, name, amount, day, supplier_number=None, **fields):
        """Post a sale, or with supplier_number a bill. Return its id."""
        kind, account, journal = ("in", "payable", "expense") if supplier_number else ("out", "receivable", "revenue")
        party, currency = self.get_party(name), self.find_id("currency.currency", ["code", "=", "EUR"])
        line = {
            "account": self.find_account(journal),
            "quantity": 1,
            "unit_price": Decimal(amount),
            "currency": currency,
        }
        values = {
            "type": kind,
            "party": party,
            "invoice_address": self.find_id("party.address", ["party", "=", party]),
            "reference": supplier_number,
            "currency": currency,
            "journal": self.find_id("account.journal", ["type", "=", journal]),
            "account": self.find_account(account),
            "invoice_date": day,
            "payment_term_date": day + timedelta(30),
            "lines": [["create", [line]]],
            **fields,
        }
        ids = self.call_model("account.invoice.create", [values])
        self.call_model("account.invoice.post", ids)
        return ids[0]

    def post_move(self, name, kind, balance, day, journal_type="cash"):
        """Post balance on the account of kind for the party name, against the bank account."""
        debit, credit = Decimal(max(balance, 0)), Decimal(max(-balance, 0))
        lines = [
            {"account": self.find_account(kind), "party": self.get_party(name), "debit": debit, "credit": credit},
            {"account": self.find_id("account.account", ["code", "=", "BANK"]), "debit": credit, "credit": debit},
        ]
        move = {
            "journal": self.find_id("account.journal", ["type", "=", journal_type]),
            "date": day,
            "lines": [["create", lines]],
            "period": self.find_id("account.period", ["start_date", "<=", day], ["end_date", ">=", day]),
        }
        self.call_model("account.move.post", self.call_model("account.move.create", [move]))

    def list_lines_to_pay(self, invoice_id):
        return self.call_model("account.invoice.read", [invoice_id], ["lines_to_pay"])[0]["lines_to_pay"]

    def sum_balance(self, name, kind):
        lines = self.list_records(
            "account.move.line",
            "debit credit",
            ["party", "=", self.get_party(name)],
            ["account", "=", self.find_account(kind)],
        )
        return sum((line["debit"] - line["credit"] for line in lines), Decimal("0.00")).quantize(Decimal("0.01"))


@contextlib.contextmanager
def run_tryton(pair, extra_module=None):
    """Run trytond from PATH on a copy of TRYTON_TEMPLATE, which crates/connectors/tests/create_template.py writes."""
    directory = os.path.join(pair.directory, "tryton")
    os.mkdir(directory)
    shutil.copy(os.environ["TRYTON_TEMPLATE"], os.path.join(directory, "firm.sqlite"))
    environment = {
        **os.environ,
        "TRYTOND_DATABASE__PATH": directory,
        "TRYTOND_DATABASE__URI": "sqlite://",
        "TRYTOND_WEB__LISTEN": f"127.0.0.1:{pair.tryton_port}",
    }
    with open(os.path.join(directory, "log"), "w") as log_file:
        if extra_module:
            subprocess.run(
                ["trytond-admin", "-d", "firm", "-m", "-u", extra_module, "--activate-dependencies"],
                env=environment,
                stdout=log_file,
                stderr=log_file,
                stdin=subprocess.DEVNULL,
                check=True,
            )
        process = subprocess.Popen(["trytond", "-d", "firm"], env=environment, stderr=log_file)
    try:
        clients = []

        def try_login():
            with contextlib.suppress(OSError):
                clients.append(TrytonClient(f"http://127.0.0.1:{pair.tryton_port}/firm"))
            return clients

        assert driver.wait_until(try_login, 90, 0.5), "trytond did not start within 90 s"
        yield clients[0]
    finally:
        process.kill()
        process.wait()
