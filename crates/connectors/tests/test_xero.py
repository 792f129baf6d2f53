"""The Xero connector, on real nodes and a fake of Xero."""

import json
import shutil
import subprocess
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from nodes import BINARY, Network, Node, wait_until
from xero import CLEARING_CODE, CLIENT_ID, KEY_LIFETIME_SECONDS, HttpError, Record, Xero

AUTHORIZATION_PATH = "/v1/connector/xero-authorization"


@dataclass
class Pair:
    """The mill has Xero, and the bakery types its invoices."""

    network: Network
    mill: Node
    bakery: Node
    xero: Xero

    def connect(self, *options: str, account: str = CLEARING_CODE, edit_url: Callable[[str], str] = str) -> str:
        """Returns the command's error. The node sends nothing before the fake has checked the origin of the sign-in."""
        settings = f"--client-id {CLIENT_ID} --clearing-account {account} --collected-customers none"
        command = [str(BINARY), "connector", "xero", *settings.split(), "--posting-delay-days", "1", *options]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, env=self.mill.environment, stdin=pipe, stderr=pipe, text=True) as process:
            assert process.stderr
            _, url, _ = [process.stderr.readline().strip() for _ in range(3)]
            return process.communicate(edit_url(self.xero.sign_in(url)))[1]

    def add_document(self, kind: str, number: str, amount: object, name: str = "Bakery", **fields: object) -> Record:
        return self.xero.books.add_document(kind, name, number, amount, self.network.today, **fields)

    def advance_day(self) -> None:
        self.network.advance_day()
        self.xero.advance_clock(86_400)

    def set_off_bill(self, number: str, amount: str, is_entered: bool = True) -> None:
        """Sets a new bill off against the mill's sales, and ends the day."""
        if is_entered:
            self.add_document("ACCPAY", number, amount)
        self.bakery.run_command("invoice", "Mill", number, amount)
        wait_until("the bill is set off", lambda: not self.bakery.list_open_amounts(self.mill, "receivable"))
        self.advance_day()

    def run_with_hook(self, request: str, action: Callable[[], object], is_before: bool = False) -> str:
        """Runs `action` at the run's first `request`, which a true result leaves unanswered. Returns the run's error."""
        calls: list[str] = []

        def run_hook(method: str, resource: str, query: Record) -> object:
            if calls or not f"{method} {resource} {query.get('page')}".startswith(request):
                return False
            calls.append(request)
            return action()

        setattr(self.xero, "before_request" if is_before else "after_request", run_hook)
        try:
            error = str(self.mill.run_connector()["error"] or "")
        except OSError:
            self.mill.kill()
            self.mill.start()
            error = "killed"
        assert calls
        return error

    def kill_mill(self) -> bool:
        self.mill.kill()
        return True

    def get_balance(self) -> Decimal:
        self.network.wait_until_synced()
        return Decimal(self.mill.get_trustline(self.bakery)["balance"])

    def check_books(self) -> None:
        """Each invoice agrees with the node, and each line of a notice has exactly one record."""
        assert self.mill.run_connector()["error"] is None
        self.network.wait_until_synced()
        for direction, kind in [("receivable", "ACCREC"), ("payable", "ACCPAY")]:
            expected = self.mill.list_open_amounts(self.bakery, direction)
            assert self.xero.books.list_open_amounts(kind, "Bakery") == expected
        set_offs, notices = self.xero.books.list_set_offs(), self.mill.call("GET", "/v1/notices")["items"]
        assert len(dict(set_offs)) == len(set_offs) and sum(dict(set_offs).values()) == 0
        assert {text.split("/")[0] for text, _ in set_offs} == {notice["number"] for notice in notices}
        assert self.xero.early_retry_count == 0


@pytest.fixture
def new_pair(network: Network) -> Iterator[Pair]:
    with Xero("127.0.2.1") as xero:
        threading.Thread(target=xero.serve_forever, daemon=True).start()
        mill, bakery = network.add_node("Mill", SINBROOK_XERO_ORIGIN=xero.origin), network.add_node("Bakery")
        network.open_trustline(mill, bakery)
        yield Pair(network, mill, bakery, xero)
        xero.shutdown()


@pytest.fixture
def pair(new_pair: Pair) -> Pair:
    """The bakery owes 1,000, which is clearable."""
    pair = new_pair
    pair.add_document("ACCREC", "M-1", 1000)
    pair.add_document("ACCREC", "M-0", 5, "Market")
    pair.advance_day()
    assert pair.connect() == ""
    # Nothing shows yet that a bank statement is booked.
    assert pair.mill.get_trustline(pair.bakery)["peer"]["clearable"] == "0.00"
    pair.xero.books.record_transfer("ACCREC", "M-0", 5, pair.network.today)
    assert pair.mill.run_connector()["posted_through"] == str(pair.network.first_day)
    assert pair.mill.get_trustline(pair.bakery)["peer"]["clearable"] == "1000.00"
    return pair


def test_debug_build_has_no_default_origin(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    """The function that builds every URL fails. This route opens no connection in any case."""
    monkeypatch.delenv("SINBROOK_XERO_ORIGIN", raising=False)
    with pytest.raises(RuntimeError, match="a debug build needs SINBROOK_XERO_ORIGIN"):
        network.add_node("Mill").call("POST", AUTHORIZATION_PATH, {"client_id": CLIENT_ID})


def test_refuses_wrong_settings_and_keeps_tokens_private(new_pair: Pair) -> None:
    pair, mill, xero = new_pair, new_pair.mill, new_pair.xero
    assert "must be the whole address" in pair.connect(edit_url=lambda url: url + "0")
    assert "access_denied" in pair.connect(edit_url=lambda url: url + "&error=access_denied")
    assert "connect Xero again" in pair.connect(edit_url=lambda url: url.replace("code=", "code=0"))
    assert "no active bank account in EUR" in pair.connect(account="4000")
    xero.tenant_names = ["Other", "Books"]
    assert "Other (other)" in pair.connect()
    assert mill.call("GET", "/v1/source")["source"] == "typed"
    assert pair.connect("--organisation", "BOOKS") == ""

    error = pair.run_with_hook("GET Invoices", lambda: xero.advance_clock(1800))
    assert "HTTP 401: TokenExpired: ***" in error
    tokens, texts = list(xero.token_expiries), [mill.run_command("audit", "--json")]
    texts.append(json.dumps(mill.call("GET", "/v1/connector")))
    paths = [path for path in [mill.log_path, *mill.directory.rglob("*")] if path.is_file()]
    paths = [path for path in paths if any(token.encode() in path.read_bytes() for token in tokens)]
    assert [(path.name, path.stat().st_mode & 0o777) for path in paths] == [("connector.json", 0o600)]
    assert not any(token in str(texts) for token in tokens)
    mill.run_command("connector", "remove")
    assert paths[0].read_text() == "null"


def test_stores_each_refresh_token_before_its_use(pair: Pair) -> None:
    xero, path = pair.xero, pair.mill.directory / "connector.json"
    unstored_uses: list[str] = []

    def check_file(method: str, resource: str, query: Record) -> None:
        if resource != "token" and xero.tokens["refresh_token"] not in path.read_text():
            unstored_uses.append(resource)

    xero.before_request = check_file
    # The old token covers a lost response for 30 minutes, and a stored one needs no such grace.
    for request, action, downtime in [
        ("POST token", lambda: True, 900),
        ("POST token", pair.kill_mill, 900),
        ("GET Organisation", pair.kill_mill, 86_400),
    ]:
        assert pair.run_with_hook(request, action)
        xero.advance_clock(downtime)
        pair.check_books()
    assert unstored_uses == []

    assert pair.run_with_hook("POST token", pair.kill_mill)
    xero.advance_clock(1800)
    assert "connect Xero again" in pair.mill.run_connector()["error"]
    xero.before_request = lambda *_: False
    assert pair.connect() == ""
    pair.check_books()


@pytest.mark.parametrize("downtime", [0, KEY_LIFETIME_SECONDS])
def test_books_once_after_crashes_and_lost_responses(pair: Pair, downtime: int) -> None:
    faults = [(action, is_before) for action in [pair.kill_mill, lambda: True] for is_before in [True, False]]
    for index, (action, is_before) in enumerate(faults):
        pair.set_off_bill(f"B-{index}", f"1{index}.07")
        assert pair.run_with_hook("PUT Payments", action, is_before)
        pair.xero.advance_clock(downtime)
        pair.check_books()

        # A bill that is entered late takes three requests.
        for step, request in enumerate(["PUT BankTransactions", "PUT Allocations"]):
            if step == 0:
                pair.set_off_bill(f"L-{index}", "20", is_entered=False)
            else:
                pair.add_document("ACCPAY", f"L-{index}", 20)
            balance = pair.get_balance()
            assert pair.run_with_hook(request, action, is_before)
            pair.xero.advance_clock(downtime)
            assert (pair.mill.run_connector()["error"], pair.get_balance()) == (None, balance)
        pair.check_books()
    assert pair.get_balance() == Decimal("873.72")


def test_completes_a_request_that_has_created_some_records(pair: Pair) -> None:
    pair.set_off_bill("B-1", "300")
    pair.xero.max_created_count = 1
    assert "HTTP 500" in pair.mill.run_connector()["error"]
    pair.xero.max_created_count = None
    assert "belongs to a different request" in pair.mill.run_connector()["error"]
    assert (len(pair.xero.books.list_set_offs()), pair.get_balance()) == (1, Decimal(700))
    pair.xero.advance_clock(KEY_LIFETIME_SECONDS)
    pair.check_books()
    assert pair.get_balance() == 700


def test_books_once_although_a_request_arrives_late(pair: Pair, monkeypatch: pytest.MonkeyPatch) -> None:
    xero = pair.xero

    def delay_request(number: str) -> Callable[[], None]:
        """Returns the function that executes the request of a run that has failed."""
        requests: list[tuple[str, list[str], bytes]] = []

        def hold_request(key: str, parts: list[str], body: bytes) -> None:
            requests.append((key, parts, body))
            raise HttpError(504, {})

        pair.set_off_bill(number, "10")
        with monkeypatch.context() as patch:
            patch.setattr(xero, "create_once", hold_request)
            assert "HTTP 504" in pair.mill.run_connector()["error"]

        def execute_request() -> None:
            xero.create_once(*requests[0])

        return execute_request

    def check_count(expected_count: int) -> None:
        assert (pair.mill.run_connector()["error"], len(xero.books.list_set_offs())) == (None, expected_count)

    # The key covers an arrival after the last reading.
    assert pair.run_with_hook("PUT Payments", delay_request("B-1"), is_before=True) == ""
    check_count(2)

    # The reading covers an earlier arrival, whose key may have expired.
    execute_request = delay_request("B-2")

    def execute_and_expire() -> None:
        execute_request()
        xero.advance_clock(KEY_LIFETIME_SECONDS)

    assert "was booked during this run" in pair.run_with_hook("GET Contacts", execute_and_expire)
    check_count(4)

    # A node that was suspended until the key has expired does not write from its old reading.
    execute_request = delay_request("B-3")

    def suspend_node() -> None:
        execute_and_expire()
        pair.network.advance_clock(KEY_LIFETIME_SECONDS)
        raise HttpError(429, {}, retry_after=1)

    assert "has expired" in pair.run_with_hook("PUT Payments", suspend_node, is_before=True)
    check_count(6)


def test_books_once_after_an_old_disk_and_edits(pair: Pair, tmp_path: Path) -> None:
    mill, books = pair.mill, pair.xero.books
    mill.kill()
    shutil.copytree(mill.directory, tmp_path / "old disk")
    mill.start()
    pair.set_off_bill("B-1", "300")
    pair.check_books()
    mill.kill()
    shutil.rmtree(mill.directory)
    shutil.copytree(tmp_path / "old disk", mill.directory)
    mill.start()
    pair.advance_day()
    assert "connect Xero again" in mill.run_connector()["error"]
    mill.run_command("clearing", "on")
    assert pair.connect() == ""
    pair.check_books()

    payment = books.records["Payments"][-2]
    reference = payment["Reference"]
    books.update_record(payment, Reference="Contra")
    assert "a payment or an overpayment of 300.00 that may be it" in mill.run_connector()["error"]
    books.update_record(payment, Reference=reference)
    books.delete_payment(payment)
    assert "add up to 0.00" in mill.run_connector()["error"]
    assert pair.get_balance() == 700
    books.create_payment({**payment, "Date": str(pair.network.today)})
    pair.check_books()


def test_reads_one_state_of_a_list_that_changes_between_pages(pair: Pair) -> None:
    books, pair.xero.max_page_size = pair.xero.books, 2
    invoices = [pair.add_document("ACCREC", f"M-{number}", number) for number in range(2, 9)]
    pair.advance_day()
    books.organisation["PeriodLockDate"] = pair.network.today - timedelta(days=1)
    pair.check_books()

    def replace_invoice() -> None:
        """The count stays the same, and the second page skips a row."""
        books.update_record(invoices.pop(0), Status="VOIDED", AmountDue=Decimal(0))
        invoices.append(pair.add_document("ACCREC", f"N-{books.change_count}", 50))

    assert pair.run_with_hook("GET Invoices 2", replace_invoice, is_before=True) == ""
    assert pair.mill.list_open_amounts(pair.bakery, "receivable") == books.list_open_amounts("ACCREC", "Bakery")

    balance = pair.get_balance()
    pair.xero.before_request = lambda _, __, query: query.get("page") == "2" and replace_invoice()  # type: ignore[func-returns-value]
    assert "changed during each of 5 readings" in pair.mill.run_connector()["error"]
    assert pair.get_balance() == balance


def test_waits_for_the_minute_limit_and_reports_the_daily_limit(pair: Pair) -> None:
    pair.set_off_bill("B-1", "300")
    pair.xero.call_count = 59
    pair.check_books()
    assert pair.xero.retry_at > 0

    def refuse_call() -> None:
        raise HttpError(429, {}, retry_after=40_000)

    assert "the rate limit ends in 40000 seconds" in pair.run_with_hook("GET Invoices", refuse_call, is_before=True)


def test_counts_credits_and_omits_drafts_voided_and_foreign_documents(pair: Pair) -> None:
    for status in ["DRAFT", "SUBMITTED", "DELETED", "VOIDED"]:
        pair.add_document("ACCREC", f"M-{status}", 400, Status=status)
        pair.add_document("ACCRECCREDIT", f"C-{status}", 40, Status=status)
    pair.add_document("ACCREC", "M-USD", 500, CurrencyCode="USD")
    pair.add_document("ACCRECCREDIT", "C-USD", 50, CurrencyCode="USD")
    for kind, amount in [("ACCRECCREDIT", "0.1"), ("RECEIVE-OVERPAYMENT", "2.2"), ("RECEIVE-PREPAYMENT", "30")]:
        pair.add_document(kind, "", amount)
    result = pair.mill.run_connector()
    assert result["error"] is None and "the document is in USD" in str(result["warnings"])
    assert pair.get_balance() == Decimal("967.70")

    pair.add_document("ACCPAY", "B-1", 330, CurrencyCode="USD")
    pair.set_off_bill("B-1", "300", is_entered=False)
    assert "Xero has that invoice in USD" in pair.mill.run_connector()["error"]
    assert (pair.xero.books.list_set_offs(), pair.get_balance()) == ([], Decimal("667.70"))

    pair.xero.books.organisation["BaseCurrency"] = "USD"
    pair.xero.books.records["Accounts"][0]["CurrencyCode"] = "USD"
    assert "currency USD is not that of this firm" in pair.mill.run_connector()["error"]


def test_books_an_overpayment_after_the_lock_date_if_the_invoice_is_paid_too(pair: Pair) -> None:
    books, lock_date = pair.xero.books, pair.network.today
    pair.set_off_bill("B-1", "300")
    books.record_transfer("ACCREC", "M-1", 1000, lock_date)
    books.organisation["EndOfYearLockDate"] = lock_date
    # A real overpayment of the same amount is on another account.
    request = {"Type": "RECEIVE-OVERPAYMENT", "Contact": books.records["Contacts"][0], "Date": str(pair.network.today)}
    item = {"Description": "Paid twice", "LineAmount": 300}
    books.create_overpayment({**request, "BankAccount": {"AccountID": "bank"}, "LineItems": [item]})
    assert pair.mill.run_connector()["error"] is None
    _, overpayment = books.records["Overpayments"]
    assert (overpayment["RemainingCredit"], overpayment["Date"]) == (300, lock_date + timedelta(days=1))
    assert sorted(dict(books.list_set_offs()).values()) == [Decimal(-300), Decimal(300)]
    assert pair.get_balance() == -600

    books.update_record(overpayment, LineItems=[{"Description": "Contra"}])
    assert "of 300.00 that may be it" in pair.mill.run_connector()["error"]


def test_books_a_set_off_on_account_and_moves_it_to_a_later_invoice(pair: Pair) -> None:
    network, books, farm = pair.network, pair.xero.books, pair.network.add_node("Farm")
    for node in [pair.mill, pair.bakery]:
        network.open_trustline(farm, node)
    pair.add_document("ACCPAY", "F-1", 300, "Farm")
    farm.run_command("invoice", "Mill", "F-1", "300")
    pair.bakery.run_command("invoice", "Farm", "B-1", "300")
    wait_until("the loop is cleared", lambda: pair.get_balance() == 700)

    # Both invoices are paid in full while their set-offs are provisional.
    books.record_transfer("ACCREC", "M-1", 1000, network.today)
    books.record_transfer("ACCPAY", "F-1", 300, network.today)
    farm.run_command("confirm-payment", "Mill", "P-1", "--amount", "300", "--unannounced")
    for _ in range(3):
        assert pair.mill.run_connector()["error"] is None
        pair.advance_day()
    assert [item["RemainingCredit"] for item in books.records["Overpayments"]] == [300, 300]

    pair.add_document("ACCPAY", "F-2", 500, "Farm")
    farm.run_command("invoice", "Mill", "F-2", "500")
    pair.advance_day()
    pair.check_books()
    expected = {"F-2": Decimal(200)}
    assert books.list_open_amounts("ACCPAY", "Farm") == pair.mill.list_open_amounts(farm, "payable") == expected
    assert sorted(item["RemainingCredit"] for item in books.records["Overpayments"]) == [0, 300]


@pytest.mark.parametrize(
    "is_partly_booked",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="bug 9301", raises=AssertionError, strict=True))],
)
def test_books_once_although_a_bill_precedes_its_late_overpayment(
    pair: Pair, monkeypatch: pytest.MonkeyPatch, is_partly_booked: bool
) -> None:
    xero, requests = pair.xero, list[tuple[str, list[str], bytes]]()

    def hold_request(key: str, parts: list[str], body: bytes) -> None:
        requests.append((key, parts, body))
        raise HttpError(504, {})

    def execute_request() -> None:
        xero.create_once(*requests[0])

    if is_partly_booked:
        pair.bakery.run_command("invoice", "Mill", "B-0", "20")
    pair.set_off_bill("B-1", "300", is_entered=False)
    if is_partly_booked:
        xero.max_created_count = 1
        pair.mill.run_connector()
        xero.max_created_count = None
        xero.advance_clock(KEY_LIFETIME_SECONDS)
    with monkeypatch.context() as patch:
        patch.setattr(xero, "create_once", hold_request)
        pair.mill.run_connector()
    pair.add_document("ACCPAY", "B-1", 300)
    pair.run_with_hook("PUT", execute_request, is_before=True)
    xero.advance_clock(KEY_LIFETIME_SECONDS)
    pair.check_books()


def test_imports_a_receipt_that_quotes_a_set_off(pair: Pair) -> None:
    pair.set_off_bill("B-1", "300")
    assert pair.mill.run_connector()["error"] is None
    receipt = pair.xero.books.record_transfer("ACCREC", "M-1", 700, pair.network.today)
    receipt["Reference"] = pair.xero.books.list_set_offs()[0][0]
    pair.advance_day()
    error = pair.mill.run_connector()["error"]
    assert (error, pair.mill.get_trustline(pair.bakery)["peer"]["clearable"]) == (None, "0.00")


def test_imports_an_overpayment_that_quotes_a_set_off(pair: Pair) -> None:
    books = pair.xero.books
    pair.set_off_bill("B-1", "300")
    pair.check_books()
    request = {"Type": "RECEIVE-OVERPAYMENT", "Contact": books.records["Contacts"][0], "Date": str(pair.network.today)}
    item = {"Description": books.list_set_offs()[0][0], "LineAmount": 50}
    books.create_overpayment({**request, "BankAccount": {"AccountID": "bank"}, "LineItems": [item]})["IsReconciled"] = (
        True
    )
    assert (pair.mill.run_connector()["error"], pair.get_balance()) == (None, Decimal(650))


def test_allocates_to_a_late_bill_of_an_archived_contact_under_another_spelling(pair: Pair) -> None:
    books, day = pair.xero.books, pair.network.today
    books.add_record("Contacts", Name="Cafe", ContactStatus="ARCHIVED")
    cafe = pair.network.add_node("Cafe")
    pair.network.open_trustline(pair.mill, cafe)
    pair.network.open_trustline(cafe, pair.bakery)
    cafe.run_command("invoice", "Mill", "INV-0417", "300", "--issue-date", str(day))
    pair.bakery.run_command("invoice", "Cafe", "B-1", "300")
    wait_until("the loop is cleared", lambda: pair.get_balance() == 700)
    # A loop's notice has the day of its cut-off.
    for _ in range(2):
        pair.advance_day()
    assert (pair.mill.run_connector()["error"], len(books.list_set_offs())) == (None, 2)
    books.add_document("ACCPAY", "Cafe", "417", 300, day)
    assert pair.mill.run_connector()["error"] is None
    assert books.list_open_amounts("ACCPAY", "Cafe") == {}


def test_books_set_offs_although_the_import_fails(pair: Pair) -> None:
    pair.set_off_bill("B-1", "300")
    for amount in [10, 20]:
        pair.add_document("ACCREC", "M-2", amount)
    assert "another row shows" in pair.mill.run_connector()["error"]
    assert pair.xero.books.list_open_amounts("ACCPAY", "Bakery") == {}
    assert "another row shows" in pair.mill.run_connector()["error"]
    assert len(pair.xero.books.list_set_offs()) == 2


def test_attests_the_earliest_day_of_all_bank_accounts(pair: Pair) -> None:
    books, network = pair.xero.books, pair.network
    pair.add_document("ACCREC", "M-9", 50, "Market")
    books.record_transfer("ACCREC", "M-9", 5, network.today, "second")
    for _ in range(10):
        pair.advance_day()
    books.record_transfer("ACCREC", "M-9", 5, network.today)
    status = pair.mill.run_connector()
    assert status["posted_through"] == str(network.first_day) and '"second" has no entry' in status["warnings"][0]

    # Any reconciled row shows how far that account is booked.
    fee = {"BankAccount": {"AccountID": "second"}, "Total": 1, "Status": "AUTHORISED", "IsReconciled": True}
    books.add_record("BankTransactions", Date=network.today - timedelta(days=2), **fee)
    status = pair.mill.run_connector()
    assert (status["posted_through"], status["warnings"]) == (str(network.today - timedelta(days=3)), [])


def test_waits_a_week_for_an_account_without_statements(pair: Pair) -> None:
    books, network = pair.xero.books, pair.network
    pair.add_document("ACCREC", "M-9", 50, "Market")
    receipt_day = network.today
    books.record_transfer("ACCREC", "M-9", 5, receipt_day, "second")["IsReconciled"] = False
    for day_count in range(1, 9):
        pair.advance_day()
        books.record_transfer("ACCREC", "M-9", 1, network.today)
        last_day = receipt_day if day_count <= 7 else network.today
        assert pair.mill.run_connector()["posted_through"] == str(last_day - timedelta(days=1))


def test_names_a_set_off_whose_bill_is_entered_at_another_contact(pair: Pair) -> None:
    pair.set_off_bill("B-1", "300", is_entered=False)
    assert pair.mill.run_connector()["warnings"] == []
    pair.add_document("ACCPAY", "B-1", 300, "Bakery:Shop")
    assert '"B-1" is still open' in pair.mill.run_connector()["warnings"][0]


def test_books_a_month_with_a_removal_and_an_outage(pair: Pair) -> None:
    pair.add_document("ACCREC", "M-9", 100, "Market")
    for index in range(30):
        pair.xero.books.record_transfer("ACCREC", "M-9", 1, pair.network.today)
        pair.set_off_bill(f"B-{index}", f"10.{index:02}")
        if index == 8:
            pair.mill.run_command("connector", "remove")
        elif index == 10:
            assert pair.connect("--exports-are-booked") == ""
        elif index == 20:
            assert pair.run_with_hook("PUT Payments", lambda: True)
            pair.xero.before_request = lambda *_: True
        elif index == 21:
            assert pair.mill.run_connector()["error"]
            pair.xero.before_request = lambda *_: False
        elif index != 9:
            pair.check_books()
    assert pair.get_balance() == Decimal("695.65")


def test_books_on_the_invoice_of_the_right_year(pair: Pair) -> None:
    books = pair.xero.books
    old_invoice = books.add_document("ACCREC", "Bakery", "M-1", 500, pair.network.today - timedelta(days=400))
    assert pair.mill.run_connector()["error"] is None
    pair.mill.run_command("exclude", "Bakery", f"M-1 ({old_invoice['Date'].year})")
    pair.set_off_bill("B-1", "300")
    assert pair.mill.run_connector()["error"] is None
    assert [books.records["Invoices"][0]["AmountDue"], old_invoice["AmountDue"]] == [700, 500]


@pytest.mark.parametrize("has_year", [True, False])
def test_allocates_an_overpayment_to_the_invoice_of_its_set_off(pair: Pair, has_year: bool) -> None:
    """Bug 13917: release 0.5.0 has booked a line without the year."""
    books, today = pair.xero.books, pair.network.today
    pair.mill.run_command("exclude", "Bakery", "M-1")
    invoice = books.add_document("ACCREC", "Bakery", "M-1", 500, today - timedelta(400), DueDate=today + timedelta(40))
    pair.add_document("ACCREC", "M-9", 5, "Market")
    for _ in range(3):
        pair.advance_day()
        books.record_transfer("ACCREC", "M-9", 1, pair.network.today)
        assert pair.mill.run_connector()["error"] is None
    assert pair.mill.get_trustline(pair.bakery)["peer"]["clearable"] == "500.00"
    pair.set_off_bill("B-1", "300")
    assert pair.mill.run_connector()["error"] is None
    (payment,) = [item for item in books.records["Payments"] if " M-1 (" in item.get("Reference", "")]
    books.delete_payment(payment)
    text = payment["Reference"] if has_year else payment["Reference"].rsplit(" (", 1)[0]
    request = {"Type": "RECEIVE-OVERPAYMENT", "Contact": books.records["Contacts"][0], "Date": str(payment["Date"])}
    item = {"Description": text, "LineAmount": 300}
    books.create_overpayment({**request, "BankAccount": payment["Account"], "LineItems": [item]})
    for _ in range(2):
        assert pair.mill.run_connector()["error"] is None
    assert [books.records["Invoices"][0]["AmountDue"], invoice["AmountDue"]] == [1000, 200]
