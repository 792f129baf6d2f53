"""Corruptions of a record, each of which the check of one promise must detect."""

from collections.abc import Callable
from typing import Any

from common import (
    format_amount,
    parse_amount,
)

Record = dict[str, Any]


def change_entry(
    record: Record, is_selected: Callable[[dict[str, Any]], bool], end_count: int = 2, **fields: object
) -> None:
    """Set fields in the first selected entry, at end_count ends of its trustline."""
    index, peer, entry = next(
        (index, int(peer), entry)
        for index, firm in enumerate(record["firms"])
        for peer, log in firm["logs"].items()
        for entry in log
        if is_selected(entry)
    )
    for end, other in [(index, peer), (peer, index)][:end_count]:
        record["firms"][end]["logs"][str(other)][entry["sequence"] - 1].update(fields)


def lose_saved_invoice(record: Record) -> None:
    number = next(item["body"]["number"] for item in record["attempts"] if item["result"] == "saved new")
    change_entry(record, lambda entry: entry.get("number") == number, kind="limit")


def refuse_logged_invoice(record: Record) -> None:
    number = next(item["body"]["number"] for item in record["attempts"] if item["result"] == "saved new")
    for attempt in record["attempts"]:
        if attempt["body"]["number"] == number:
            attempt["result"] = "over_limit"


def lose_queued_invoice(record: Record, is_protected: bool = False) -> None:
    first = next(iter(record["attempts"]))
    start_time = 0 if is_protected else 10**6
    record["attempts"].append(
        {
            **first,
            "body": {**first["body"], "number": "absent"},
            "result": "queued new",
            "start": start_time,
            "is_protected": is_protected,
        }
    )


def send_withdrawn_invoice(record: Record) -> None:
    record["withdrawals"].append(
        [0, 0, next(item["body"]["number"] for item in record["attempts"] if item["result"] == "saved new")]
    )


def change_one_end(record: Record) -> None:
    change_entry(record, lambda entry: entry["kind"] == "invoice", 1, due_date="2000-01-01")


def change_shown_balance(record: Record) -> None:
    next(head for head in record["heads"] if head[2] and head[4] is not None)[4] += 1


def change_shown_head(record: Record) -> None:
    next(head for head in record["heads"] if head[2])[3] = "00"


def exceed_limit(record: Record) -> None:
    creditor = next(item["issuer"] for item in record["attempts"])
    change_entry(
        record,
        lambda entry: entry["kind"] == "invoice" and entry["creditor"] == f"f{creditor}",
        amount=format_amount(2 * max(record["limits"].values())),
    )


def abort_one_edge(record: Record) -> None:
    change_entry(record, lambda entry: entry.get("outcome") == "committed", outcome="aborted")


def leave_reservation_open(record: Record) -> None:
    change_entry(record, lambda entry: entry["kind"] == "settle", kind="limit")


def restore_after_cut_off(record: Record) -> None:
    change_entry(record, lambda entry: entry.get("direction") == "restore", booked_at="2099-01-01T00:00:00Z")


def change_notice(record: Record) -> None:
    number = next(notice["number"] for firm in record["firms"] for notice in firm["notices"])
    first, second = [notice for firm in record["firms"] for notice in firm["notices"] if notice["number"] == number]
    first["receivable"] = second["payable"] = format_amount(parse_amount(first["receivable"]) + 1)


def change_stated_balance(record: Record) -> None:
    next(iter(record["statements"]))["balance"] += 1


def raise_credit(record: Record, route: str) -> None:
    """Raise a credit of route, so that transfers and credit notes pay all of an invoice that a set-off has paid in part."""
    amounts = {invoice["number"]: invoice["cents"] for invoice in record["invoices"]}
    credit, number = next(
        (credit, number)
        for credit in record["credits"]
        if credit["route"] == route
        for number in credit["parts"]
        if f",{number}," in record["notice_files"][credit["creditor"]]
    )
    credit["parts"][number] += amounts[number] - sum(other["parts"].get(number, 0) for other in record["credits"])


def book_set_off_twice(record: Record, source: str) -> None:
    next(item for books in record["books"] if books["source"] == source for item in books["set_offs"])[3] *= 2


def change_observation(record: Record, promise: str) -> None:
    next(item for item in record["observations"] if item["promise"] == promise)["actual"] = "other"


def clear_too_little(record: Record) -> None:
    clearing = next(iter(record["clearings"]))
    clearing.update(cleared=clearing["cleared"] * 8 // 10, seconds=600)


# Each item has a promise, a scenario whose record it changes, and the mutation. StopIteration means that the record lacks its subject.
MUTATIONS: list[tuple[str, str, Callable[[Record], None]]] = [
    ("P1 saved", "trade", lose_saved_invoice),
    ("P1 refused", "trade", refuse_logged_invoice),
    ("P1 queued", "trade", lose_queued_invoice),
    ("P1 order", "trade", change_one_end),
    ("P1 head", "trade", change_shown_balance),
    ("P1 head", "accounts", change_shown_head),
    ("P2 limit", "trade", exceed_limit),
    ("P3 lift", "trade", abort_one_edge),
    ("restore", "trade", restore_after_cut_off),
    ("cut-off", "trade", change_notice),
    ("statement", "accounts", change_stated_balance),
    ("reported credit", "accounts", lambda record: raise_credit(record, "credit note")),
    ("payment run", "accounts", lambda record: raise_credit(record, "run")),
    ("payment file", "accounts", lambda record: change_observation(record, "payment file")),
    ("export", "accounts", lambda record: book_set_off_twice(record, "books")),
    ("connector", "accounts", lambda record: book_set_off_twice(record, "connector")),
    ("recovery", "trade", lambda record: lose_queued_invoice(record, True)),
    ("recovery", "trade", send_withdrawn_invoice),
    ("hosted isolation", "hosted", lambda record: change_observation(record, "hosted isolation")),
    ("no crash", "trade", lambda record: change_observation(record, "no crash")),
    ("reconnection", "trade", lambda record: record.update(stalls=[*record.get("stalls", []), "mutation"])),
    ("P4 reservation", "trade", leave_reservation_open),
    ("P5 clearing", "trade", clear_too_little),
]
