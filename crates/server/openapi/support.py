"""Node processes with generated clients whose JSON traffic is validated against the OpenAPI document."""

import json
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from io import BytesIO
from pathlib import Path
from typing import Any, TypeVar

import httpx
from openapi_schema_validator import OAS31Validator
from sinbrook_client import AuthenticatedClient, models
from sinbrook_client.api.node import check_health
from sinbrook_client.api.trustlines import get_trustline
from sinbrook_client.models import ErrorBody
from sinbrook_client.types import File

# Only bounds a failing test.
WAIT_TIMEOUT_SECONDS = 60
TODAY = datetime.now(UTC).date()
TEST_DIRECTORY = Path(__file__).parent
BINARY = TEST_DIRECTORY.parents[2] / os.environ.get("CARGO_TARGET_DIR", "target") / "debug" / "sinbrook"
# The tests only build a URL with it, and open no connection.
XERO_ORIGIN = "http://127.0.0.1"

T = TypeVar("T")


def deny_unknown_fields(value: dict[str, Any]) -> dict[str, Any]:
    """Makes an object schema reject a field that the node sends but does not describe."""
    return {"additionalProperties": False, **value} if "properties" in value else value


DOCUMENT = json.loads((TEST_DIRECTORY / "generated" / "openapi.json").read_bytes(), object_hook=deny_unknown_fields)
# The routes that have not answered with a success yet.
UNCALLED_OPERATIONS = {operation["operationId"] for path in DOCUMENT["paths"].values() for operation in path.values()}


def validate_body(description: dict[str, Any], message: httpx.Request | httpx.Response) -> None:
    """Checks that `description` declares the media type of `message`, and that a JSON body matches its schema."""
    if media_type := message.headers.get("content-type", "").partition(";")[0]:
        content = description["content"][media_type]
        if media_type == "application/json":
            schema = {**content["schema"], "components": DOCUMENT["components"]}
            OAS31Validator(schema).validate(json.loads(message.read()))


def validate_exchange(response: httpx.Response) -> None:
    request, status = response.request, str(response.status_code)
    # A literal path sorts before a template that also matches it.
    template = min(
        path for path in DOCUMENT["paths"] if re.fullmatch(re.sub(r"{\w+}", "[^/]+", path), request.url.path)
    )
    operation = DOCUMENT["paths"][template][request.method.lower()]
    responses = operation["responses"]
    validate_body(operation.get("requestBody", {}), request)
    validate_body(responses.get(status) or responses.get(f"{status[0]}XX") or responses["default"], response)
    if response.is_success:
        UNCALLED_OPERATIONS.discard(operation["operationId"])


def build_file(text: str) -> File:
    return File(BytesIO(text.encode()))


def expect_success(result: T | ErrorBody | None) -> T:
    assert result is not None and not isinstance(result, ErrorBody), result
    return result


def wait_until(description: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(httpx.ConnectError):
            if is_done():
                return
        time.sleep(0.05)
    raise TimeoutError(f"timeout while waiting until {description}")


@contextmanager
def run_node(name: str, host: str, data_directory: Path) -> Iterator[AuthenticatedClient]:
    """Runs a new node on the loopback address `host`, which no other node may use."""
    environment = {**os.environ, "SINBROOK_DATA_DIRECTORY": str(data_directory), "SINBROOK_XERO_ORIGIN": XERO_ORIGIN}
    addresses = ["--listen-address", f"{host}:0", "--api-address", f"{host}:0"]
    subprocess.check_output([BINARY, "init", "--name", name, "--currency", "EUR", *addresses], env=environment)
    url, token = subprocess.check_output([BINARY, "page"], env=environment, text=True).strip().split("/#token=")
    hooks = {"response": [validate_exchange]}
    client = AuthenticatedClient(base_url=url, token=token, httpx_args={"event_hooks": hooks, "trust_env": False})
    with subprocess.Popen([BINARY, "run", "--supervised", "--log-level", "error"], env=environment) as process:
        try:
            with client:
                wait_until(f"{name} answers", lambda: check_health.sync_detailed(client=client))
                yield client
        finally:
            process.terminate()


@dataclass
class Trustline:
    id: str
    supplier: AuthenticatedClient
    customer: AuthenticatedClient

    def wait_for_balance(self, expected: str) -> None:
        """Waits until the customer owes `expected`, and both ends have the same log."""

        def has_balance() -> bool:
            own, peer = (get_trustline.sync(self.id, client=client) for client in (self.supplier, self.customer))
            if not (isinstance(own, models.Trustline) and isinstance(peer, models.Trustline)):
                return False
            return own.open_ and own.balance == expected and own.head_hash == peer.head_hash

        wait_until(f"the balance is {expected}", has_balance)
