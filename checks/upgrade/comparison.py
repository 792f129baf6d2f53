"""Records what a node shows, and compares the records of two releases."""

import csv
import io
from decimal import Decimal

from nodes import Json, Node

# For each list, the fields that identify an item, and those that an upgrade keeps. None stands for all.
LISTS: dict[str, tuple[list[str], list[str] | None]] = {
    "entries": (["trustline_id", "sequence"], None),
    "trustlines": (["id"], ["peer_name", "account_code", "balance", "cleared", "open", "set_off", "peer_signing_key"]),
    "invoices": (["trustline_id", "sequence"], ["number", "amount", "remainder", "status", "due_date", "booked_at"]),
    "documents": (["trustline_id", "sequence"], ["kind", "number", "amount"]),
    "holds": (["trustline_id", "number"], ["amount", "invoices", "reason"]),
    "transfers": (["id", "trustline_id"], ["amount"]),
    "outbox": (["trustline_id", "number"], ["kind", "amount"]),
    "refusals": (["trustline_id", "number"], ["kind", "amount"]),
    "invitations": (["id"], ["state", "account_code", "granted_limit"]),
    "notices": (["trustline_id", "date"], ["amount"]),
}
Record = dict[str, list[Json]]


def record_node(node: Node) -> Record:
    record = {name: node.list_items(name) for name in LISTS if name != "entries"}
    record["uncovered"] = [item for item in node.list_items("attention") if item["kind"] == "uncovered_announcement"]
    record["entries"] = [
        {"trustline_id": trustline["id"], **entry}
        for trustline in record["trustlines"]
        if trustline["synced"]
        for entry in node.list_items(f"trustlines/{trustline['id']}/entries")
    ]
    statement = node.run_command("statement", "set-offs", "--format", "csv", "--allow-stale")
    rows = csv.DictReader(io.StringIO(statement.removeprefix("\ufeff")))
    record["set_offs"] = [row for row in rows if row["row"] != "agreed_through"]
    return record


def compare_list(list_name: str, old_items: list[Json], new_items: list[Json]) -> list[str]:
    key_fields, kept_fields = LISTS[list_name]
    new_by_key = {tuple(item.get(field) for field in key_fields): item for item in new_items}
    differences = []
    for old_item in old_items:
        key = tuple(old_item.get(field) for field in key_fields)
        if (new_item := new_by_key.get(key)) is None:
            differences.append(f"{list_name} lacks {old_item}")
            continue
        differences += [
            f"{list_name} {key}: {field} was {old_item[field]}, and is {new_item.get(field)}"
            for field in kept_fields or old_item
            if field in old_item and old_item[field] != new_item.get(field)
        ]
    return differences


def get_clearable_amount(trustline: Json, debtor_side: str) -> Decimal:
    """Release 0.1.0 shows only the held part of a debt."""
    side = trustline[debtor_side]
    debt = Decimal(trustline["balance"]) * (1 if debtor_side == "peer" else -1)
    return Decimal(side.get("clearable", max(debt - Decimal(side["held"]), Decimal())))


def sum_uncovered_amounts(record: Record, trustline_id: str) -> Decimal:
    """The upgrade from 0.1.0 ends, and reports, what was announced for invoices that were no longer open."""
    amounts = [Decimal(item["amount"]) for item in record["uncovered"] if item["trustline_id"] == trustline_id]
    return sum(amounts, Decimal())


def compare_clearable_amounts(old_record: Record, new_record: Record) -> list[str]:
    """Up to 0.4.0, held invoices of the opposite direction lowered the clearable amount of unheld ones too."""
    new_by_id = {trustline["id"]: trustline for trustline in new_record["trustlines"]}
    differences = []
    for old in old_record["trustlines"]:
        for side, opposite_side in ("own", "peer"), ("peer", "own"):
            old_amount, new_amount = get_clearable_amount(old, side), get_clearable_amount(new_by_id[old["id"]], side)
            allowed_rise = Decimal(old[opposite_side]["held"]) + sum_uncovered_amounts(new_record, old["id"])
            if new_amount > old_amount + allowed_rise:
                differences.append(f"{old['peer_name']}: {side}.clearable rose from {old_amount} to {new_amount}")
    return differences


def compare_records(old: Record, new: Record) -> list[str]:
    uncovered_numbers = {item["number"] for item in new["uncovered"]}
    old = old | {"holds": [hold for hold in old["holds"] if hold["number"] not in uncovered_numbers]}
    differences = [difference for name in LISTS for difference in compare_list(name, old[name], new[name])]
    if len(old["set_offs"]) != len(new["set_offs"]):
        differences.append(f"the set-off statement had {len(old['set_offs'])} rows, and has {len(new['set_offs'])}")
    for old_row, new_row in zip(old["set_offs"], new["set_offs"], strict=False):
        if any(new_row.get(column, value) != value for column, value in old_row.items() if value):
            differences.append(f"the set-off statement had the row {old_row}, and has {new_row}")
    return differences + compare_clearable_amounts(old, new)


def list_cleared_holds(old: Record, new_invoices: list[Json]) -> list[str]:
    """Returns the invoices of which set-offs have taken a part that the earlier release held."""
    new_by_key = {(invoice["trustline_id"], invoice["sequence"]): invoice for invoice in new_invoices}
    return [
        f"invoice {invoice['number']} had {invoice['held_amount']} held, and its remainder is {remainder}"
        for invoice in old["invoices"]
        if (remainder := Decimal(new_by_key[invoice["trustline_id"], invoice["sequence"]]["remainder"]))
        < Decimal(invoice["held_amount"])
    ]
