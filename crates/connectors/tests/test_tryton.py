"""The Tryton connector, on real nodes and real servers."""

import json
import random
import shutil
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from nodes import Network, Node, send_request, wait_until
from tryton import PASSWORD, Books, open_books, run_tryton

IBANS = ["DE89370400440532013000", "NL91ABNA0417164300", "AT611904300234573201"]
# The calls with which the connector changes the books.
STEPS = ["move.create", "move.post", "invoice.write", "reconcile_lines.execute"]


def connect_tryton(node: Node, url: str, *options: str, password: str = PASSWORD) -> None:
    settings = (
        "--user connector --clearing-account CLEARING --journal SO --collected-customers none --posting-delay-days 1"
    )
    node.run_command("connector", "tryton", url, *settings.split(), *options, input_text=password)


def expect_success(node: Node) -> None:
    status = node.run_connector()
    assert (status["error"], status["warnings"]) == (None, []), node.name


def check_accounts(node: Node, books: Books, peer: Node) -> None:
    """Compares each invoice, and the party's balance."""
    for direction, kind in [("receivable", "out"), ("payable", "in")]:
        assert books.list_open_amounts(peer.name, kind) == node.list_open_amounts(peer, direction)
    assert books.sum_lines(["party.name", "=", peer.name]) == Decimal(node.get_trustline(peer)["balance"])


def check_notices(node: Node, books: Books) -> None:
    """Each notice has exactly one move."""
    moves = [(move["description"].split("/")[0], move["state"]) for move in books.list_set_offs()]
    assert sorted(moves) == sorted(
        (f"Set-off {item['number']}", "posted") for item in node.call("GET", "/v1/notices")["items"]
    )


def test_three_firms_trade_clear_and_pay_for_a_month(network: Network, tmp_path: Path) -> None:
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        nodes = mill, bakery, cafe = [network.add_node(name) for name in ["Mill", "Bakery", "Cafe"]]
        urls = [stack.enter_context(run_tryton(tmp_path / f"{node.name} books")) for node in nodes]
        books = dict(zip([node.name for node in nodes], pool.map(open_books, urls), strict=True))
        ring = [(mill, bakery), (bakery, cafe), (cafe, mill)]
        for (node, customer), iban in zip(ring, IBANS, strict=True):
            network.open_trustline(node, customer)
            node.run_command("bank-details", "--iban", iban)
        proxy = stack.enter_context(Proxy(("127.0.2.1", 0), ProxyHandler))
        proxy.target, urls[0] = urls[0], f"http://127.0.2.1:{proxy.server_port}/firm"
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        stack.callback(proxy.shutdown)
        list(pool.map(connect_tryton, nodes, urls))
        network.wait_until_synced()
        for node in nodes:
            node.run_command("approve-account", "--all-new", "--yes")
        generator, invoiced, paid = random.Random(43), Decimal(0), Decimal(0)

        def post_sale(supplier: Node, customer: Node, amount: Decimal) -> None:
            number = books[supplier.name].post_invoice(customer.name, amount, network.today)
            books[customer.name].post_invoice(supplier.name, amount, network.today, number)

        def pay_suppliers(node: Node) -> Decimal:
            run = node.call("POST", "/v1/payment-runs", {"due_by": str(network.today + timedelta(days=6))})["run"]
            for payment in node.call("GET", f"/v1/payment-runs/{run['id']}")["payments"] if run else []:
                for invoice in payment["invoices"]:
                    amount, number = Decimal(invoice["amount"]), invoice["number"]
                    books[node.name].post_transfer(payment["peer_name"], -amount, network.today, number)
                    books[payment["peer_name"]].post_transfer(node.name, amount, network.today, number)
            return Decimal(run["total"] if run else 0)

        while network.today < network.first_day + timedelta(days=31):
            weekday = network.today.weekday()
            if weekday == 0:
                for supplier, customer in [*ring, (bakery, mill)]:
                    amount = (
                        Decimal(
                            generator.randrange(10_000, 40_000 if (supplier, customer) == (bakery, mill) else 200_000)
                        )
                        / 100
                    )
                    post_sale(supplier, customer, amount)
                    invoiced += amount
            if weekday == 1:
                # A receipt shows that the bank statements are booked up to the day before.
                list(pool.map(lambda firm: firm.post_transfer("Market", Decimal(5), network.today), books.values()))
            if weekday == 4:
                paid += sum(map(pay_suppliers, nodes))
            if network.today == network.first_day + timedelta(days=10):
                bakery.run_command("connector", "remove")
                connect_tryton(bakery, urls[1], "--exports-are-booked")
            if network.today == network.first_day + timedelta(days=17):
                # The mill's server answers nothing from the creation of a draft until the next day.
                proxy.inspect = lambda _: any(move["state"] == "draft" for move in books["Mill"].list_set_offs())
                assert mill.run_connector()["error"]
                proxy.inspect = lambda _: False
            elif weekday < 5:
                list(pool.map(expect_success, nodes))
            if weekday == 1:
                wait_until(
                    "the loop is cleared",
                    lambda: any(node.get_trustline(peer)["peer"]["clearable"] == "0.00" for node, peer in ring),
                )
            network.advance_day()

        for node in nodes:
            node.run_command("clearing", "off")
        for node, customer in ring:
            node.run_command("finalize", customer.name)
        network.advance_day()
        list(pool.map(expect_success, nodes))
        network.wait_until_synced()
        open_total = set_off_total = Decimal(0)
        for node in nodes:
            firm = books[node.name]
            for peer in nodes:
                if peer is not node:
                    check_accounts(node, firm, peer)
                    open_total += sum(firm.list_open_amounts(peer.name, "out").values())
            check_notices(node, firm)
            assert firm.sum_lines(["account.code", "=", "CLEARING"]) == 0
            set_off_total -= firm.sum_lines(
                ["move.journal.code", "=", "SO"], ["account", "=", firm.accounts["receivable"]]
            )
        print(f"invoiced {invoiced}, set off {set_off_total}, paid {paid}, open {open_total}")
        assert invoiced == set_off_total + paid + open_total and min(set_off_total, paid, open_total) > 0


class Proxy(ThreadingHTTPServer):
    """Passes calls to Tryton. After each it runs `inspect` with the method, and drops the response if that is true."""

    target = ""
    inspect: Callable[[str], object] = staticmethod(lambda _: False)


class ProxyHandler(BaseHTTPRequestHandler):
    server: Proxy

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        headers = {name: self.headers[name] for name in ["authorization", "content-type"] if name in self.headers}
        response = send_request("POST", f"{self.server.target}/rpc/", headers, body)
        if not self.server.inspect(json.loads(body)["method"]):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + response)


@dataclass
class Pair:
    """The mill has Tryton, and the bakery types its invoices."""

    network: Network
    mill: Node
    bakery: Node
    books: Books
    proxy: Proxy

    def set_off_invoices(self, amount: int) -> None:
        """Sets a new bill of `amount` off against the mill's sale, and ends the day."""
        number = f"B-{amount}"
        self.books.post_invoice("Bakery", Decimal(amount), self.network.today, number)
        self.bakery.run_command("invoice", "Mill", number, str(amount))
        wait_until("the bill is set off", lambda: not self.bakery.list_open_amounts(self.mill, "receivable"))
        self.network.advance_day()

    def check_books(self) -> None:
        expect_success(self.mill)
        self.network.wait_until_synced()
        check_accounts(self.mill, self.books, self.bakery)


@pytest.fixture
def pair(network: Network, tmp_path: Path) -> Iterator[Pair]:
    """The bakery owes 1,000, which is clearable."""
    with run_tryton(tmp_path / "books") as url, Proxy(("127.0.2.1", 0), ProxyHandler) as proxy:
        mill, bakery = network.add_node("Mill"), network.add_node("Bakery")
        network.open_trustline(mill, bakery)
        books, proxy.target = open_books(url), url
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        books.post_invoice("Bakery", Decimal(1000), network.today)
        with pytest.raises(RuntimeError, match="the user or the password is refused"):
            connect_tryton(mill, url, password="wrong")
        assert mill.call("GET", "/v1/source")["source"] == "typed"
        network.advance_day()
        connect_tryton(mill, f"http://127.0.2.1:{proxy.server_port}/firm")
        # Nothing shows yet that a bank statement is booked.
        assert mill.get_trustline(bakery)["peer"]["clearable"] == "0.00"
        books.post_transfer("Market", Decimal(5), network.today)
        assert mill.run_connector()["posted_through"] == str(network.first_day)
        assert mill.get_trustline(bakery)["peer"]["clearable"] == "1000.00"
        yield Pair(network, mill, bakery, books, proxy)
        proxy.shutdown()


def test_books_once_after_crashes_an_old_disk_and_edits(pair: Pair, tmp_path: Path) -> None:
    mill, books = pair.mill, pair.books
    mill.kill()
    shutil.copytree(mill.directory, tmp_path / "old disk")
    mill.start()
    for amount, step in enumerate(STEPS, 10):
        pair.set_off_invoices(amount)
        pair.proxy.inspect = lambda method, step=step: method.endswith(step) and not mill.kill()  # type: ignore[misc,func-returns-value]
        with pytest.raises(OSError):
            mill.run_connector()
        pair.proxy.inspect = lambda _: False
        mill.start()
        pair.check_books()
        check_notices(mill, books)

    # The old disk has none of the set-offs, and its peer is away.
    pair.set_off_invoices(20)
    for node in pair.network.nodes:
        node.kill()
    shutil.rmtree(mill.directory)
    shutil.copytree(tmp_path / "old disk", mill.directory)
    mill.start()
    assert "which the log with" in mill.run_connector()["error"]
    pair.bakery.start()
    pair.network.wait_until_synced()
    mill.run_command("clearing", "on")
    pair.check_books()
    check_notices(mill, books)

    # A second copy of the node creates the same draft at the same time.
    def copy_draft(method: str) -> None:
        if method.endswith("move.create"):
            pair.proxy.inspect = lambda _: False
            (move,) = books.list_records("account.move", "date period", ["state", "=", "draft"])
            books.call_model("account.move.copy", [move["id"]], {"date": move["date"], "period": move["period"]})

    pair.proxy.inspect = copy_draft
    pair.set_off_invoices(21)
    assert "draft" in mill.run_connector()["error"]
    (draft,) = [move["id"] for move in books.list_set_offs() if move["state"] == "draft"]
    books.call_model("account.move.delete", [draft])
    pair.check_books()
    check_notices(mill, books)

    # A payment is booked between two calls of one reading.
    def book_payment(method: str) -> None:
        if method.endswith("move.line.search_read"):
            pair.proxy.inspect = lambda _: False
            books.post_transfer("Bakery", Decimal(100), pair.network.today, "1")

    pair.proxy.inspect = book_payment
    pair.check_books()

    # A reversal stops the import, until the bookkeeper posts the set-off again.
    move, balance = books.list_set_offs()[-1]["id"], mill.get_trustline(pair.bakery)["balance"]
    lines = [
        line["id"]
        for line in books.list_records("account.move.line", "id", ["move", "=", move], ["reconciliation", "!=", None])
    ]
    books.run_wizard("account.move.unreconcile_lines", "account.move.line", lines, "unreconcile", {})
    books.run_wizard(
        "account.move.cancel", "account.move", [move], "cancel", {"default": {"description": "Wrong", "reversal": True}}
    )
    assert "add up to 0.00" in mill.run_connector()["error"]
    assert "failed_connector" in [item["kind"] for item in mill.call("GET", "/v1/attention")["items"]]
    assert mill.get_trustline(pair.bakery)["balance"] == balance
    books.call_model("account.move.post", books.call_model("account.move.copy", [move], {}))
    pair.check_books()
    assert mill.get_trustline(pair.bakery)["balance"] == balance

    # A bill is entered only after its set-off is booked.
    pair.bakery.run_command("invoice", "Mill", "B-late", "30")
    wait_until("the bill is set off", lambda: not pair.bakery.list_open_amounts(mill, "receivable"))
    pair.network.advance_day()
    expect_success(mill)
    assert books.sum_lines(["party.name", "=", "Bakery"], ["account", "=", books.accounts["payable"]]) == 30
    books.post_invoice("Bakery", Decimal(30), pair.network.today - timedelta(days=1), "B-late")
    pair.check_books()

    # A credit note and an unapplied receipt lower the debt. The receipt's text only resembles a reference.
    books.post_invoice("Bakery", Decimal(-7), pair.network.today)
    books.post_transfer("Bakery", Decimal(8), pair.network.today, description="SO-2027/15 1")
    open_amounts, balance = (
        books.list_open_amounts("Bakery", "out"),
        Decimal(mill.get_trustline(pair.bakery)["balance"]),
    )
    expect_success(mill)
    assert Decimal(mill.get_trustline(pair.bakery)["balance"]) == balance - 15
    assert books.list_open_amounts("Bakery", "out") == open_amounts

    # The period of a notice is closed before it is booked.
    pair.set_off_invoices(40)
    periods = books.list_records("account.period", "end_date", ["start_date", "<", pair.network.today])
    for period in periods:
        books.call_model("account.period.close", [period["id"]])
    expect_success(mill)
    assert books.list_set_offs()[-1]["date"] == periods[-1]["end_date"] + timedelta(days=1)
    assert (
        books.sum_lines(["party.name", "=", "Bakery"])
        == balance - 55
        == Decimal(mill.get_trustline(pair.bakery)["balance"])
    )

    # Files continue where the connector has ended.
    export = ["export", "odoo", "--from", str(pair.network.today), "--allow-provisional"]
    with pytest.raises(RuntimeError, match="would book them twice"):
        mill.run_command(*export)
    texts = [mill.run_command(command, "--json") for command in ["connector", "audit"]]
    files = [
        path
        for path in [mill.log_path, *mill.directory.rglob("*")]
        if path.is_file() and PASSWORD.encode() in path.read_bytes()
    ]
    assert PASSWORD not in str(texts) and [(path.name, path.stat().st_mode & 0o777) for path in files] == [
        ("connector.json", 0o600)
    ]
    mill.run_command("connector", "remove")
    assert PASSWORD not in files[0].read_text()
    assert len(mill.run_command(*export).splitlines()) == 1


def test_follows_a_second_bank_account_a_quoted_reference_and_a_delegated_bill(pair: Pair) -> None:
    mill, books, network = pair.mill, pair.books, pair.network
    (books.accounts["SECOND"],) = books.call_model("account.account.copy", [books.accounts["BANK"]], {"code": "SECOND"})
    books.post_transfer("Market", Decimal(5), network.today, bank="SECOND")

    # The bill goes to a factor after its set-off.
    pair.set_off_invoices(300)
    (bill,) = books.list_records("account.invoice", "lines_to_pay", ["type", "=", "in"])
    values = {"journal": books.journals["expense"], "party": books.get_party("Factor")[0], "description": ""}
    books.run_wizard(
        "account.move.line.delegate", "account.move.line", bill["lines_to_pay"], "delegate", {"start": values}
    )
    assert mill.run_connector()["error"] is None
    pair.check_books()
    assert books.sum_lines(["party.name", "=", "Factor"]) == 0

    reference = books.list_set_offs()[0]["description"].removeprefix("Set-off ")
    books.post_transfer("Bakery", Decimal(100), network.today, "1", f"{reference} 1")
    pair.check_books()
    assert mill.run_connector()["posted_through"] == str(network.first_day)
    books.post_transfer("Market", Decimal(5), network.today, bank="SECOND")
    assert mill.run_connector()["posted_through"] == str(network.today - timedelta(days=1))
