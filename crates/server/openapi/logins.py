"""Named logins, their authors, and the firm's details."""

from sinbrook_client import models
from sinbrook_client.api.logins import (
    add_login,
    change_password,
    list_audit_items,
    list_authors,
    list_logins,
    reset_login,
    revoke_login,
    set_role,
    set_up_password,
    sign_in,
    sign_out,
)
from sinbrook_client.api.node import get_profile, set_profile

from support import Trustline, expect_success

PASSWORD = "rye and barley"


def manage_logins(trustline: Trustline) -> None:
    client = trustline.supplier
    expect_success(add_login.sync(client=client, body=models.LoginRequest(name="Ben", role=models.Role.CLERK)))
    expect_success(set_role.sync("Ben", client=client, body=models.RoleChange(models.Role.READ_ONLY)))
    secret = expect_success(reset_login.sync("Ben", client=client)).secret
    setup = models.SetupRequest(name="Ben", password=PASSWORD, setup_token=secret)
    expect_success(set_up_password.sync(client=client, body=setup))
    assert expect_success(list_logins.sync(client=client)).items[0].state == models.LoginState.ACTIVE

    session = expect_success(sign_in.sync(client=client, body=models.SignInRequest(name="Ben", password=PASSWORD)))
    headers = client.get_httpx_client().headers
    owner_header, headers["Authorization"] = headers["Authorization"], f"Bearer {session.token}"
    change = models.PasswordChange(current_password=PASSWORD, password=PASSWORD.upper())
    headers["Authorization"] = f"Bearer {expect_success(change_password.sync(client=client, body=change)).token}"
    assert sign_out.sync_detailed(client=client).status_code == 204
    headers["Authorization"] = owner_header

    assert revoke_login.sync_detailed("Ben", client=client).status_code == 204
    authors = [item.author for item in expect_success(list_audit_items.sync(client=client, limit=3)).items]
    assert authors == ["api_token", "Ben", "Ben"]
    assert expect_success(list_authors.sync(trustline.id, client=client, number="unused")).items == []
    profile = expect_success(get_profile.sync(client=client))
    assert set_profile.sync(client=client, body=profile) == profile
