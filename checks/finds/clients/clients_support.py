"""Helpers that the scripts of the part "clients" share."""

import os
import re

from driver import wait_until


def require_success(response):
    status, body = response
    assert 200 <= status < 300, f"expected a status of 2xx, got {status} {body}"
    return body


def report_result(expected, got):
    """Print both values, and return the exit status: 0 if they are equal, else 1."""
    print(f"expected: {expected}\ngot:      {got}")
    return int(expected != got)


def set_config_value(node, key, value):
    """Replace or add the top-level key in config.toml. value is TOML text, or None to delete the key."""
    path = os.path.join(node.directory, "config.toml")
    with open(path) as file:
        text = re.sub(rf"^{key} = .*\n", "", file.read(), flags=re.MULTILINE)
    with open(path, "w") as file:
        file.write(text if value is None else f"{key} = {value}\n{text}")


def connect_by_invitation(inviter, invited, limit="100000", **fields):
    """Open a trustline by an invitation, wait until it is open at both ends, and return its id."""
    request = {"granted_limit": limit, "accepted_limit": limit, **fields}
    text = require_success(inviter.send_request("POST", "/v1/invitations", request))["invitation"]
    trustline_id = require_success(invited.send_request("POST", "/v1/invitations/accept", {"invitation": text}, 60))[
        "trustline_id"
    ]
    is_open = lambda: all(
        node.send_request("GET", f"/v1/trustlines/{trustline_id}")[1].get("open") for node in (inviter, invited)
    )
    assert wait_until(is_open, 60), f"trustline {trustline_id} did not open within 60 s"
    return trustline_id
