"""Amounts, polling and error codes."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

DAY_SECONDS = 86400
HEAL_TIMEOUT_SECONDS = 120


class StallError(Exception):
    """The network did not reach an expected state within its timeout."""


def format_amount(cents: int) -> str:
    return f"{'-' if cents < 0 else ''}{abs(cents) // 100}.{abs(cents) % 100:02d}"


def parse_amount(text: str) -> int:
    return int(text.replace(".", ""))


def parse_total_debt(trustline: dict[str, Any]) -> int:
    """Return the balance of trustline in cents, with the part that exceeds a limit."""
    excesses = [parse_amount(trustline[account]["over_limit"]) for account in ("receivables", "payables")]
    return parse_amount(trustline["balance"]) + excesses[0] - excesses[1]


def map_parallel(function: Callable[[Any], Any], values: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(function, values))


def wait_until(predicate: Callable[[], Any], timeout: float, interval: float = 0.1) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def get_error_code(status: int, body: Any) -> str:
    """Return "" for a success, and "unknown" if the request may or may not have had an effect."""
    if isinstance(body, dict) and isinstance(body.get("error"), dict):
        return "unknown" if body["error"]["code"] in ("internal", "unavailable") else body["error"]["code"]
    return "" if 200 <= status < 300 else "unknown"
