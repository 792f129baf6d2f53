"""The steps of the month in which a firm states what is open."""

from sinbrook_client import models
from sinbrook_client.api.books import list_adjustments, list_changes
from sinbrook_client.api.documents import (
    get_source,
    post_bank_statements,
    post_exclusions,
    post_import,
    put_source,
)
from sinbrook_client.api.trustlines import get_trustline

from support import TODAY, Trustline, build_file, expect_success


def state_open_amounts(lunches: Trustline) -> None:
    """Takes invoice L-1, of which a set-off has left 399.50, to 299.50 with the source `books`."""
    client = lunches.supplier
    expect_success(put_source.sync(client=client, body=models.SourceRequest("books")))
    assert expect_success(get_source.sync(client=client)).source == "books"
    export = build_file(f"counterparty,number,amount,open_amount,issue_date\nC-1,L-1,700.00,600.00,{TODAY}\n")
    expect_success(post_import.sync(client=client, body=export, complete=True, posted_through=TODAY, confirm=True))
    lunches.wait_for_balance("299.50")
    [adjustment] = expect_success(list_adjustments.sync(client=lunches.customer)).items
    assert (adjustment.number, adjustment.amount) == ("L-1", "-100.00")

    exclusion = models.ExclusionRequest(trustline_id=lunches.id, invoices=["L-1"], excluded=True)
    expect_success(post_exclusions.sync(client=client, body=exclusion))
    receivables = expect_success(get_trustline.sync(lunches.id, client=client)).receivables
    assert [(part.cause, part.amount) for part in receivables.causes] == [("excluded", "299.50")]
    statement = f"value_date,counterparty,amount,reference\n{TODAY},Mill,5.00,L-1\n"
    file_sizes = str(len(statement))
    expect_success(
        post_bank_statements.sync(client=client, body=build_file(statement), file_sizes=file_sizes, dry_run=True)
    )
    kinds = {change.entry.kind.value for change in expect_success(list_changes.sync(client=client)).items}
    assert {"source", "statement", "exclusion"} <= kinds
