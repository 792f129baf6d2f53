"""A connector that waits for its first export, and the start of a sign-in to Xero."""

from pathlib import Path

from sinbrook_client import AuthenticatedClient, models
from sinbrook_client.api.books import (
    get_connector,
    put_connector,
    remove_connector,
    run_connector,
    start_xero_authorization,
)

from support import XERO_ORIGIN, expect_success


def watch_directory(client: AuthenticatedClient, directory: Path) -> None:
    sign_in = start_xero_authorization.sync(client=client, body=models.XeroAuthorizationRequest(client_id="CLIENT"))
    assert expect_success(sign_in).url.startswith(f"{XERO_ORIGIN}/identity/connect/authorize?")
    settings = models.DirectorySettings(path=str(directory), layout="xero")
    request = models.ConnectorRequest(program=models.ProgramType1(settings), collected_customers="none")
    assert expect_success(put_connector.sync(client=client, body=request)).program == f"the directory {directory}"
    assert expect_success(run_connector.sync(client=client)).waiting_for
    assert remove_connector.sync_detailed(client=client).status_code == 204
    assert expect_success(get_connector.sync(client=client)).program is None
