"""Shared code of the bookkeeping scripts: named firms with a shifted clock, and the HTTP calls of a bookkeeper."""

import contextlib
import csv
import datetime
import io
import sys
import time
import urllib.parse

import driver
from driver import format_amount, wait_until

INVOICE_HEADER = "Customer,Invoice Number,Invoice Date,Due Date,Total,Amount Due"
BILL_HEADER = "Supplier,Invoice Number,Invoice Date,Due Date,Total,Amount Due"
BANK_HEADER = "Booking Date,Counterparty,Reference,Amount"


class RequestError(Exception):
    def __init__(self, message, status):
        super().__init__(message)
        self.status = status


@contextlib.contextmanager
def pass_on_refusal():
    """Exit with 0 if the node refuses a request of the block with HTTP 409 or 422, because a refusal of the trigger is a fix."""
    try:
        yield
    except RequestError as error:
        if error.status not in (409, 422):
            raise
        print("refused:", error)
        sys.exit(0)


class Circle(driver.Network):
    """Firms with the given names and trustlines. All clocks start at 09:00 UTC of the next day, which is day 0."""

    def __init__(self, names, pairs, base_port):
        super().__init__(0, base_port)
        self.nodes = [self.add_node(name) for name in names]
        self.pairs = [(names.index(first), names.index(second)) for first, second in pairs]
        self.firms = [Firm(self, index) for index in range(len(names))]
        self.day = 0

    def __enter__(self):
        super().__enter__()
        try:
            driver.install_preload(self)
            start_time = (int(time.time()) // 86400 + 1) * 86400 + 9 * 3600
            self.first_date = datetime.datetime.fromtimestamp(start_time, datetime.UTC).date()
            for node in self.nodes:
                node.control[0] = start_time - int(time.time())
            self.create_nodes()
            self.open_trustlines(self.pairs)
            self.wait_until_idle()
        except BaseException:
            self.__exit__()
            raise
        return self

    def format_date(self, day):
        return str(self.first_date + datetime.timedelta(days=day))

    def advance_to_day(self, day):
        """Advance all clocks to the same time of day on day. The steps of 121 s end the grace period after a large step."""
        while self.day < day:
            for seconds in (43200 - 242, 121, 121) * 2:
                driver.advance_clocks(self, seconds)
                time.sleep(0.08)
            self.day += 1
            self.wait_until_idle()

    def wait_until_idle(self, timeout=60):
        """Wait until each trustline between two online nodes is synced, has an empty outbox and has equal logs."""

        def read_heads():
            heads = []
            for first, second in self.pairs:
                if self.nodes[first].is_online() and self.nodes[second].is_online():
                    views = [self.get_trustline(first, second), self.get_trustline(second, first)]
                    if (
                        not all(view["synced"] and not view["pending_count"] for view in views)
                        or views[0]["head_hash"] != views[1]["head_hash"]
                    ):
                        return None
                    heads.append(views[0]["head_hash"])
            return heads

        def is_idle():
            heads = read_heads()
            time.sleep(0.05)
            return heads is not None and heads == read_heads()

        assert wait_until(is_idle, timeout, 0.05), f"the trustlines were not idle within {timeout} s"

    def connect_firms(self, first, second):
        self.pairs.append((first.index, second.index))
        self.open_trustlines(self.pairs[-1:])
        self.wait_until_idle()


class Firm:
    """The API of one node. Amounts are in whole currency units or decimal strings, and days are relative to day 0."""

    def __init__(self, circle, index):
        self.circle, self.index, self.node = circle, index, circle.nodes[index]
        self.name = self.node.name

    def call_api(self, method, path, body=None, **parameters):
        values = {
            name: str(value).lower() if isinstance(value, bool) else value
            for name, value in parameters.items()
            if value is not None
        }
        query = urllib.parse.urlencode({name.rstrip("_"): value for name, value in values.items()})
        status, response = self.node.send_request(method, path + ("?" + query if query else ""), body)
        if not 200 <= status < 300:
            raise RequestError(f"{method} {path}?{query} at {self.name}: {status} {response}", status)
        return response

    def format_date(self, day):
        return None if day is None else self.circle.format_date(day)

    def get_trustline_id(self, peer):
        return self.circle.trustline_ids[self.index, peer.index]

    def get_trustline(self, peer):
        return self.circle.get_trustline(self.index, peer.index)

    def get_balance(self, peer):
        return self.get_trustline(peer)["balance"]

    def get_set_off_amount(self, peer):
        """Return the sum of the final set-offs of this firm's invoices to peer."""
        return self.get_trustline(peer)["receivables"]["set_off"]

    def set_source(self, source, first_day=None):
        response = self.call_api("PUT", "/v1/source", {"source": source, "from": self.format_date(first_day)})
        self.circle.wait_until_idle()
        return response

    def post_document(self, peer, kind, number, amount=None, **fields):
        body = {"trustline_id": self.get_trustline_id(peer), "kind": kind, "number": number, **fields}
        return self.call_api(
            "POST", "/v1/documents", body | ({} if amount is None else {"amount": format_units(amount)})
        )

    def import_invoices(
        self, rows, extra_columns="", side="receivables", posted_day=None, collected_customers="none", **options
    ):
        """Import rows of (firm, number, issue day, due day, total, open amount, extra cells...)."""
        lines = [(INVOICE_HEADER if side == "receivables" else BILL_HEADER) + (extra_columns and "," + extra_columns)]
        for firm, number, issue_day, due_day, total, open_amount, *cells in rows:
            lines.append(
                ",".join(
                    [
                        firm.name,
                        number,
                        self.format_date(issue_day),
                        self.format_date(due_day),
                        format_units(total),
                        format_units(open_amount),
                        *cells,
                    ]
                )
            )
        return self.call_api(
            "POST",
            "/v1/imports",
            "\n".join(lines + [""]).encode(),
            side=side,
            posted_through=self.format_date(posted_day),
            collected_customers=collected_customers if side == "receivables" else None,
            **options,
        )

    def import_complete_export(self, rows, posted_day, set_offs_through="none", **options):
        return self.import_invoices(
            rows, posted_day=posted_day, complete=True, set_offs_through=set_offs_through, **options
        )

    def import_bank_rows(self, rows, first_day=None, posted_day=None):
        """Import rows of (booking day, name of the other party, text, signed amount)."""
        lines = [BANK_HEADER] + [
            f"{self.format_date(day)},{name},{text},{format_units(amount)}" for day, name, text, amount in rows
        ]
        return self.call_api(
            "POST",
            "/v1/bank-statements",
            "\n".join(lines + [""]).encode(),
            from_=self.format_date(first_day),
            posted_through=self.format_date(posted_day),
        )

    def post_day(self, day):
        return self.call_api("PUT", "/v1/posted-through", {"day": self.format_date(day)})

    def list_transfers(self, state="undecided"):
        return self.node.list_items(f"/v1/transfers?state={state}")

    def resolve_transfer(self, transfer, resolution, amount=None):
        body = {"resolution": resolution} | ({} if amount is None else {"amount": format_units(amount)})
        return self.call_api("POST", f"/v1/transfers/{transfer['id']}/resolution", body)

    def list_open_invoices(self, peer):
        items = self.node.list_items(f"/v1/invoices?trustline_id={self.get_trustline_id(peer)}&direction=receivable")
        return {item["number"]: item["remainder"] for item in items if item["remainder"] != "0.00"}

    def export_set_offs(self, first_day, last_day, layout="odoo", **options):
        """Return the rows of a recorded export, and the number of this firm's newest export."""
        content = self.call_api(
            "GET",
            "/v1/notices/export",
            layout=layout,
            from_=self.format_date(first_day),
            to=self.format_date(last_day),
            **options,
        )
        return list(csv.DictReader(io.StringIO(content.decode("utf-8-sig")))), self.node.list_items(
            "/v1/set-off-exports"
        )[0]["number"]

    def offer_opposite_invoice(self, supplier, amount, number="OPPOSITE-1"):
        """Invoice supplier, so that a bilateral set-off takes what is clearable of this firm's debt. Return the sum set off."""
        self.post_document(supplier, "invoice", number, amount)
        time.sleep(1.5)
        self.circle.wait_until_idle()
        return supplier.get_set_off_amount(self)


def format_units(amount):
    return amount if isinstance(amount, str) else format_amount(round(amount * 100))


def describe_rows(report):
    return [(item.get("number"), item["state"], item.get("message")) for item in report["items"]]


def has_flagged_row(report, number):
    """Return whether the import has held or refused the row with number, which tells the owner to act."""
    return any(item["number"] == number and item["state"] in ("held", "refused") for item in report["items"])


def compare_results(*comparisons):
    """Print each (label, expected, actual), and return 1 if any pair differs."""
    for label, expected, actual in comparisons:
        print(f"{label}: expected {expected}, got {actual}", flush=True)
    return int(any(expected != actual for _, expected, actual in comparisons))
