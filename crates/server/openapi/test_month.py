"""A month's work of three firms, only through the generated client."""

from collections.abc import Iterator
from datetime import date, timedelta
from pathlib import Path

import pytest
from sinbrook_client import AuthenticatedClient, models
from sinbrook_client.api.books import (
    export_notices,
    get_counterparty_statement,
    get_journal,
    get_notice_statement,
    get_set_off_statement,
    get_signed_total,
    list_changes,
    list_cleared,
    list_credits,
    list_history,
    list_holds,
    list_invoices,
    list_notices,
    list_set_off_exports,
)
from sinbrook_client.api.clearing import list_reservations, list_splits
from sinbrook_client.api.documents import (
    get_layouts,
    list_transfers,
    post_bank_statement,
    post_document,
    post_documents,
    post_import,
    post_imports,
    post_invoice,
    post_resolution,
    put_posted_through,
)
from sinbrook_client.api.invitations import accept_invitation, create_invitation, preview_invitation
from sinbrook_client.api.node import get_clearing, get_status, put_clearing
from sinbrook_client.api.trustlines import finalize_set_offs, get_trustline, list_entries, put_limits

import administration
import connector
import keys
import logins
import notifications
import open_amounts
import payment_runs
from support import TODAY, UNCALLED_OPERATIONS, Trustline, build_file, expect_success, run_node


def open_trustline(supplier: AuthenticatedClient, customer: AuthenticatedClient) -> Trustline:
    request = models.InvitationRequest(granted_limit="5000", account_code="C-1")
    invitation = expect_success(create_invitation.sync(client=supplier, body=request)).invitation
    assert isinstance(invitation, str)
    preview = expect_success(preview_invitation.sync(client=customer, body=models.PreviewRequest(invitation)))
    assert preview.accepted_limit == "5000.00"
    receipt = expect_success(accept_invitation.sync(client=customer, body=models.AcceptRequest(invitation)))
    trustline = Trustline(receipt.trustline_id, supplier, customer)
    trustline.wait_for_balance("0.00")
    return trustline


@pytest.fixture
def cycle(tmp_path: Path) -> Iterator[list[Trustline]]:
    """The mill supplies the bakery, the bakery the cafe, and the cafe the mill."""
    with (
        run_node("Mill", "127.0.1.1", tmp_path / "mill") as mill,
        run_node("Bakery", "127.0.1.2", tmp_path / "bakery") as bakery,
        run_node("Cafe", "127.0.1.3", tmp_path / "cafe") as cafe,
    ):
        yield [open_trustline(mill, bakery), open_trustline(bakery, cafe), open_trustline(cafe, mill)]


@pytest.fixture
def newcomer(tmp_path: Path) -> Iterator[AuthenticatedClient]:
    with run_node("Dairy", "127.0.1.4", tmp_path / "dairy") as client:
        yield client


def issue_invoices(flour: Trustline, bread: Trustline, lunches: Trustline) -> None:
    """Issues invoices singly, from a file and in a batch."""
    limits = models.LimitChange(daily_approval_limit="500")
    expect_success(put_limits.sync(flour.id, client=flour.customer, body=limits))
    invoice = models.InvoiceRequest(trustline_id=flour.id, number="M-1", amount="900", due_date=date(2031, 2, 28))
    assert [post_invoice.sync_detailed(client=flour.supplier, body=invoice).status_code for _ in range(2)] == [201, 200]
    invoice.amount = "901"
    conflict = post_invoice.sync(client=flour.supplier, body=invoice)
    assert isinstance(conflict, models.ErrorBody) and conflict.error.code == "conflict"

    issue_date = TODAY - timedelta(days=5)
    export = f"counterparty,number,amount,issue_date\nC-1,B-1,200.00,{issue_date}\nC-1,B-2,100.50,{issue_date}\n"
    previews = post_imports.sync(
        client=bread.supplier, body=build_file(export), file_sizes=str(len(export)), dry_run=True
    )
    assert [item.state for item in expect_success(previews).items[0].items] == [models.ImportState.NEW] * 2
    report = expect_success(post_import.sync(client=bread.supplier, body=build_file(export)))
    assert [item.state for item in report.items] == [models.ImportState.SAVED] * 2
    expect_success(put_posted_through.sync(client=bread.supplier, body=models.PostedThroughRequest(TODAY)))

    kind = models.DocumentRequestInvoiceKind.INVOICE
    batch = models.BatchDocumentRequest(
        [
            models.DocumentRequestInvoice(kind=kind, trustline_id=lunches.id, number=number, amount=amount)
            for number, amount in [("L-1", "700"), ("L-2", "4500")]
        ]
    )
    saved, refused = expect_success(post_documents.sync(client=lunches.supplier, body=batch)).items
    assert isinstance(saved, models.Receipt) and saved.state == models.SaveState.SAVED
    assert not isinstance(refused, models.Receipt) and refused.error.code == "over_limit"


def settle_in_part(flour: Trustline) -> None:
    """Takes invoice M-1 from 900 to 600 with every other kind of document."""
    invoices = ["M-1"]
    steps: list[tuple[AuthenticatedClient, str, dict[str, object]]] = [
        (flour.customer, "900.00", {"kind": "approval", "number": "M-1"}),
        (flour.customer, "900.00", {"kind": "dispute", "number": "D-1", "amount": "100", "invoices": invoices}),
        (flour.customer, "900.00", {"kind": "release", "number": "D-1"}),
        (flour.supplier, "800.00", {"kind": "credit_note", "number": "N-1", "amount": "100", "invoice": "M-1"}),
        (flour.customer, "800.00", {"kind": "announcement", "number": "T-1", "amount": "200", "invoices": invoices}),
    ]
    held_amounts = []
    for client, expected_balance, fields in steps:
        [body] = models.BatchDocumentRequest.from_dict({"items": [{"trustline_id": flour.id, **fields}]}).items
        assert expect_success(post_document.sync(client=client, body=body)).state == models.SaveState.SAVED
        flour.wait_for_balance(expected_balance)
        held_amounts.append([hold.amount for hold in expect_success(list_holds.sync(client=client)).items])
    assert held_amounts == [[], ["100.00"], [], [], ["200.00"]]

    statement = build_file("value_date,counterparty,amount,reference\n2026-01-20,Bakery,200.00,T-1\n")
    [transaction] = expect_success(post_bank_statement.sync(client=flour.supplier, body=statement)).items
    assert (transaction.state, transaction.announcement) == (models.ImportState.UNMATCHED, "T-1")
    [transfer] = expect_success(list_transfers.sync(client=flour.supplier)).items
    recording = models.ResolutionRequest(resolution=models.Resolution.RECORD)
    expect_success(post_resolution.sync(transfer.id, client=flour.supplier, body=recording))

    statement = build_file("value_date,counterparty,amount,reference,desk\n2026-01-21,Bakery,7.00,Rent,North\n")
    expect_success(post_bank_statement.sync(client=flour.supplier, body=statement, confirm_layout=True))
    assert list(expect_success(get_layouts.sync(client=flour.supplier)).to_dict().values()) == ["ignore=#5"]
    [transfer] = expect_success(list_transfers.sync(client=flour.supplier)).items
    dismissal = models.ResolutionRequest(resolution=models.Resolution.DISMISS)
    expect_success(post_resolution.sync(transfer.id, client=flour.supplier, body=dismissal))
    assert expect_success(list_transfers.sync(client=flour.supplier)).items == []
    flour.wait_for_balance("600.00")


def check_books(flour: Trustline) -> None:
    """Closes the bakery's month."""
    client = flour.customer
    invoices = expect_success(list_invoices.sync(client=client)).items
    assert {item.number: item.remainder for item in invoices} == {"M-1": "299.50", "B-1": "0.00", "B-2": "0.00"}
    assert expect_success(get_status.sync(client=client)).payable == "299.50"
    assert expect_success(list_splits.sync(client=client)).items == []
    assert expect_success(list_reservations.sync(client=client)).items == []
    assert expect_success(list_cleared.sync(client=client)).total.payable == "300.50"
    assert expect_success(get_signed_total.sync(client=client)).total.cleared == "300.50"

    payment, credit_note = expect_success(list_credits.sync(client=client)).items
    assert (payment.date, credit_note.number) == (date(2026, 1, 20), "N-1")
    [sequence] = [item.sequence for item in invoices if item.number == "M-1"]
    assert expect_success(list_history.sync(flour.id, sequence, client=client)).items[-1].remainder == "299.50"

    entries = expect_success(list_entries.sync(flour.id, client=client)).items
    assert [entry.amount for entry in entries if isinstance(entry, models.LogEntryPayment)] == ["200.00"]
    assert any(isinstance(entry, models.LogEntrySettle) for entry in entries)
    changes = expect_success(list_changes.sync(client=client)).items
    assert [change.entry for change in changes if change.trustline_id == flour.id] == entries


def check_statements(flour: Trustline) -> None:
    client = flour.customer
    notice = expect_success(list_notices.sync(client=client, trustline_id=flour.id)).items[0]
    assert notice.number in str(expect_success(get_notice_statement.sync(client=client)).to_dict())
    layout = models.ExportNoticesLayout.XERO
    assert notice.number in expect_success(export_notices.sync(client=client, layout=layout, allow_provisional=True))
    assert [export.number for export in expect_success(list_set_off_exports.sync(client=client)).items] == [1]
    assert expect_success(get_set_off_statement.sync(client=client)).totals["payables"] == "300.50"
    statement = expect_success(get_counterparty_statement.sync(client=client, trustline_id=flour.id))
    assert (statement.totals["set_offs"], statement.totals["closing"]) == ("300.50", "299.50")
    assert "300.50" in expect_success(get_journal.sync(client=client))


def test_runs_a_month_through_every_route(
    cycle: list[Trustline], newcomer: AuthenticatedClient, tmp_path: Path
) -> None:
    flour, bread, lunches = cycle
    expect_success(put_clearing.sync(client=flour.customer, body=models.ClearingChange(enabled=False)))
    assert not expect_success(get_clearing.sync(client=flour.customer)).active
    issue_invoices(flour, bread, lunches)
    settle_in_part(flour)

    expect_success(put_clearing.sync(client=flour.customer, body=models.ClearingChange(enabled=True)))
    for trustline, expected_balance in zip(cycle, ["299.50", "0.00", "399.50"], strict=True):
        trustline.wait_for_balance(expected_balance)
    for trustline, expected_balance in zip(cycle, ["299.50", "0.00", "399.50"], strict=True):
        assert expect_success(get_trustline.sync(trustline.id, client=trustline.supplier)).provisional == "300.50"
        expect_success(finalize_set_offs.sync(trustline.id, client=trustline.customer))
        trustline.wait_for_balance(expected_balance)
    check_books(flour)
    check_statements(flour)
    open_amounts.state_open_amounts(lunches)
    payment_runs.pay_supplier(flour)

    administration.change_terms(flour)
    administration.invite_from_file(flour.supplier)
    administration.withdraw_and_dismiss(flour.supplier, newcomer)
    administration.monitor_node(flour.supplier)
    notifications.set_webhook(flour.customer)
    connector.watch_directory(newcomer, tmp_path)
    logins.manage_logins(flour)
    keys.replace_customer_key(flour)
    # It needs a host, which the checks of the web page start.
    assert UNCALLED_OPERATIONS == {"create_firm"}
