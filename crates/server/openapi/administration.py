"""The steps of the month that are not bookkeeping."""

from sinbrook_client import AuthenticatedClient, models
from sinbrook_client.api.books import list_attention, list_changes
from sinbrook_client.api.documents import dismiss_refusal, list_outbox, list_refusals, post_invoices, withdraw_document
from sinbrook_client.api.invitations import import_accounts, list_invitations, revoke_invitation
from sinbrook_client.api.node import (
    confirm_date,
    download_backup,
    get_access,
    get_description,
    get_metrics,
    get_recovery,
    get_status,
    show_phrase,
    store_record,
)
from sinbrook_client.api.trustlines import (
    close_trustline,
    delete_write_off,
    get_addresses,
    list_trustlines,
    open_trustlines,
    post_consent,
    put_account_code,
    put_address,
    put_set_off,
    reopen_trustline,
    write_off_trustline,
)

from support import TODAY, Trustline, build_file, expect_success, wait_until


def change_terms(trustline: Trustline) -> None:
    client = trustline.supplier
    [address] = expect_success(get_addresses.sync(client=trustline.customer)).addresses
    expect_success(put_address.sync(trustline.id, client=client, body=models.PeerAddress(address)))
    expect_success(put_account_code.sync(trustline.id, client=client, body=models.AccountCode("C-2")))
    receipts = [
        put_set_off.sync(trustline.id, client=client, body=models.TrustlineSetOffChange(delay_hours=24)),
        post_consent.sync(trustline.id, client=client),
        close_trustline.sync(trustline.id, client=client),
        reopen_trustline.sync(trustline.id, client=client),
        reopen_trustline.sync(trustline.id, client=client),
    ]
    assert [expect_success(receipt).effect.value for receipt in receipts] == ["new"] * 4 + ["no_effect"]
    expect_success(write_off_trustline.sync(trustline.id, client=client, body=models.WriteOffRequest(note="Insolvent")))

    [changed] = expect_success(list_trustlines.sync(client=client, search="C-2")).items
    assert changed.open_ and changed.set_off.delay_hours == 24
    assert isinstance(changed.write_off, models.WriteOff) and changed.write_off.note == "Insolvent"
    assert (changed.clearing.state, changed.written_off) == (models.ClearingState.WRITTEN_OFF, "299.50")
    assert delete_write_off.sync_detailed(trustline.id, client=client).status_code == 204


def invite_from_file(client: AuthenticatedClient) -> None:
    file = build_file("account_code,granted_limit\nF-1,100\n")
    [row] = expect_success(import_accounts.sync(client=client, body=file)).items
    [invitation] = expect_success(list_invitations.sync(client=client, search="F-1", include_text=True)).items
    assert (invitation.granted_limit, invitation.invitation) == ("100.00", row.invitation)
    assert revoke_invitation.sync_detailed(invitation.id, client=client).status_code == 204


def open_side_by_key(client: AuthenticatedClient, peer: AuthenticatedClient) -> str:
    """Opens one side with limits of 100, and returns the trustline's id."""
    request = models.OpenRequest(
        peer_key=expect_success(get_status.sync(client=peer)).public_key,
        address=expect_success(get_addresses.sync(client=peer)).addresses[0],
        granted_limit="100",
        accepted_limit="100",
    )
    [receipt] = expect_success(open_trustlines.sync(client=client, body=models.BatchOpenRequest([request]))).items
    assert isinstance(receipt, models.OpenReceipt)
    return receipt.trustline_id


def withdraw_and_dismiss(client: AuthenticatedClient, peer: AuthenticatedClient) -> None:
    """Queues two invoices before `peer` has opened its side. One is withdrawn, and the other refused."""
    trustline_id = open_side_by_key(client, peer)
    invoices = [models.InvoiceRequest(trustline_id=trustline_id, number=number, amount="500") for number in ["1", "2"]]
    expect_success(post_invoices.sync(client=client, body=models.BatchInvoiceRequest(invoices)))
    last = expect_success(list_outbox.sync(client=client)).items[-1]
    assert withdraw_document.sync_detailed(trustline_id, last.id, client=client, force=True).status_code == 204

    open_side_by_key(peer, client)
    wait_until("an invoice is refused", lambda: expect_success(list_refusals.sync(client=client)).items)
    [refusal] = expect_success(list_refusals.sync(client=client)).items
    assert (refusal.number, refusal.error.code) == ("1", "over_limit")
    assert expect_success(list_attention.sync(client=client)).items[0].kind == models.AttentionKind.REFUSED_DOCUMENT
    assert dismiss_refusal.sync_detailed(refusal.id, client=client).status_code == 204
    assert expect_success(list_changes.sync(client=client)).refusals == [refusal]


def monitor_node(client: AuthenticatedClient) -> None:
    assert not expect_success(get_access.sync(client=client)).read_only
    assert "sinbrook_trustlines 3" in expect_success(get_metrics.sync(client=client))
    assert expect_success(get_description.sync(client=client))["openapi"] == "3.1.0"
    expect_success(confirm_date.sync(client=client, body=models.DateRequest(today=TODAY)))
    expect_success(store_record.sync(client=client))
    assert expect_success(get_recovery.sync(client=client)).holders
    expect_success(show_phrase.sync(client=client))
    assert expect_success(download_backup.sync(client=client)).payload.read().startswith(b"age-encryption")
