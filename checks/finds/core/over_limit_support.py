"""Helpers that the scripts about over_limit share."""

import datetime

from core_support import create_nodes, expect_state, set_limits, wait_for_sync
from driver import Network, Node, format_amount, parse_amount


def format_date(day_offset: int) -> str:
    return str(datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(day_offset))


def call_api(node: Node, method: str, path: str, body: dict | bytes) -> dict:
    status, answer = node.send_request(method, path, body)
    assert 200 <= status < 300, f"{method} {path}: expected 2xx, got {status} {answer}"
    return answer


def open_one_way_trustline(network: Network, limit: int) -> None:
    """Start f0 and f1, and let only f1 owe, up to limit cents."""
    create_nodes(network)
    network.open_trustlines([(0, 1)], limit)
    expect_state(set_limits(network, 0, 1, accepted_limit=0), "saved")


def import_opening_balance(network: Network, cents: int) -> None:
    """Import f0's invoice A of cents as a complete export, and continue with the source typed, as import.md describes."""
    supplier, amount = network.nodes[0], format_amount(cents)
    call_api(supplier, "PUT", "/v1/source", {"source": "books"})
    content = f"Customer,Invoice Number,Invoice Date,Due Date,Total,Amount Due\nf1,A,{format_date(-10)},{format_date(20)},{amount},{amount}\n"
    query = f"side=receivables&complete=true&posted_through={format_date(-1)}&set_offs_through=none&collected_customers=none"
    call_api(supplier, "POST", "/v1/imports?" + query, content.encode())
    call_api(supplier, "PUT", "/v1/source", {"source": "typed"})
    assert wait_for_sync(network, 0, 1), "the outbox is not empty after 90 s"


def get_total_debt(network: Network) -> int:
    """Return the cents that f1 owes f0, with the part that is over a limit."""
    view = network.get_trustline(0, 1)
    return (
        parse_amount(view["balance"])
        + parse_amount(view["receivables"]["over_limit"])
        - parse_amount(view["payables"]["over_limit"])
    )
