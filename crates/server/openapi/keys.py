"""The replacement of a stolen key."""

from sinbrook_client import models
from sinbrook_client.api.node import get_own_keys, replace_own_key
from sinbrook_client.api.trustlines import approve_peer_key, block_peer, get_trustline, unblock_peer

from support import Trustline, expect_success, wait_until


def replace_customer_key(trustline: Trustline) -> None:
    """Leaves the customer's client with an invalid token."""
    client = trustline.supplier
    old_key = expect_success(get_own_keys.sync(client=trustline.customer)).signing_key
    block = expect_success(block_peer.sync(trustline.id, client=client, body=models.BlockRequest()))
    assert block.signing_key == old_key
    assert unblock_peer.sync_detailed(trustline.id, client=client).status_code == 204

    new_key = expect_success(replace_own_key.sync(client=trustline.customer, body=models.ReplaceKeyRequest(old_key)))
    expect_success(approve_peer_key.sync(trustline.id, client=client, body=models.KeyApproval(new_key.signing_key)))
    wait_until("the log continues", lambda: expect_success(get_trustline.sync(trustline.id, client=client)).synced)
