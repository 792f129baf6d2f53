"""The watched directory, on real nodes."""

import os
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from nodes import Network, Node, wait_until


def set_time(path: Path, day: date, hour: int) -> None:
    """The file system does not have the nodes' clock."""
    time = datetime(day.year, day.month, day.day, hour, tzinfo=UTC).timestamp()
    os.utime(path, (time, time))


def test_takes_turns_and_ignores_unfinished_repeated_and_old_files(network: Network, tmp_path: Path) -> None:
    mill, bakery, directory = network.add_node("Mill"), network.add_node("Bakery"), tmp_path / "exchange"
    network.open_trustline(mill, bakery)
    directory.mkdir()
    options = "--layout odoo --collected-customers none --posting-delay-days 1"
    assert "No finished export" in mill.run_command("connector", "directory", str(directory), *options.split())
    set_time(directory / "booked", network.today, 12)

    def export_items(day: date, open_amount: str, hour: int = 2) -> None:
        path = directory / f"receivables-{day}.csv"
        path.write_text(
            f"customer,invoice number,invoice date,amount due\nBakery,M-1,{network.first_day},{open_amount}"
        )
        set_time(path, network.today, hour)

    def run_connector(expected_balance: int) -> str:
        """Returns what the run has waited for, or its error."""
        status = mill.run_connector()
        network.wait_until_synced()
        assert Decimal(mill.get_trustline(bakery)["balance"]) == expected_balance, status
        return str(status["error"] or status["waiting_for"] or "")

    day = network.advance_day()
    export_items(day, "10\n", hour=12)
    assert "No finished export" in run_connector(0)
    export_items(day, "10")
    assert "may be cut off" in run_connector(0)
    export_items(day, "1000\n")
    assert run_connector(1000) == ""
    entry_count = mill.get_trustline(bakery)["entry_count"]
    assert run_connector(1000) == "" and mill.get_trustline(bakery)["entry_count"] == entry_count

    bakery.run_command("invoice", "Mill", "B-1", "300")
    wait_until("the bill is set off", lambda: not bakery.list_open_amounts(mill, "receivable"))
    export_items(network.advance_day(), "900\n")
    assert run_connector(600).startswith("Book set-offs/")
    (path,) = (directory / "set-offs").iterdir()
    assert [row.split(",")[1:4] for row in path.read_text().splitlines()[1:]] == [
        ["M-1", "Bakery", "300.00"],
        ["B-1", "Bakery", "-300.00"],
    ]

    # This export may or may not have the set-off, also after the file is moved, and after it is copied again.
    export_items(network.advance_day(), "600\n")
    assert run_connector(600).startswith("Book set-offs/")
    path.rename(tmp_path / path.name)
    assert "is gone" in run_connector(600)
    (tmp_path / path.name).rename(directory / "booked" / path.name)
    set_time(directory / "booked", network.today, 9)
    export_items(network.today, "900\n", hour=10)
    assert "No finished export" in run_connector(600)

    mill.kill()
    mill.start()
    export_items(network.advance_day(), "550\n")
    assert run_connector(550) == ""
    export_items(network.today - timedelta(days=2), "900\n")
    (directory / "booked" / path.name).unlink()
    set_time(directory / "booked", network.today - timedelta(days=1), 9)
    assert run_connector(550) == "" and not list((directory / "set-offs").iterdir())


@dataclass
class Exchange:
    """The mill watches `directory`, and the bakery types its invoices."""

    network: Network
    mill: Node
    bakery: Node
    directory: Path

    def export_rows(self, side: str, *rows: str) -> None:
        """Each of `rows` has a number and an amount."""
        path, day = self.directory / f"{side}-{self.network.today}.csv", self.network.first_day
        header = "counterparty,invoice date,invoice number,amount due\n"
        path.write_text(header + "".join(f"Bakery,{day},{row}\n" for row in rows))
        set_time(path, self.network.today, 2)

    def run_connector(self) -> tuple[Decimal, str]:
        """Returns the balance, and the run's error or what it has waited for."""
        status = self.mill.run_connector()
        self.network.wait_until_synced()
        return Decimal(self.mill.get_trustline(self.bakery)["balance"]), status["error"] or status["waiting_for"] or ""

    def set_off_bill(self, number: str = "B-1") -> None:
        self.bakery.run_command("invoice", "Mill", number, "300")
        wait_until("the bill is set off", lambda: not self.bakery.list_open_amounts(self.mill, "receivable"))

    def count_pending_files(self) -> int:
        return len(list((self.directory / "set-offs").iterdir()))


@pytest.fixture
def exchange(network: Network, tmp_path: Path) -> Exchange:
    """The bakery owes 1,000, less a credit note of 100."""
    exchange = Exchange(network, network.add_node("Mill"), network.add_node("Bakery"), tmp_path / "exchange")
    network.open_trustline(exchange.mill, exchange.bakery)
    exchange.directory.mkdir()
    options = "--layout odoo --collected-customers none --posting-delay-days 1"
    exchange.mill.run_command("connector", "directory", str(exchange.directory), *options.split())
    set_time(exchange.directory / "booked", network.today, 12)
    network.advance_day()
    exchange.export_rows("receivables", "M-1,1000", "C-1,-100")
    assert exchange.run_connector() == (Decimal(900), "")
    return exchange


@pytest.mark.parametrize("rows", [[], ["M-1,1000"]])
def test_imports_a_shortened_export_only_after_a_second_one(exchange: Exchange, rows: list[str]) -> None:
    exchange.network.advance_day()
    exchange.export_rows("receivables", *rows)
    balance, message = exchange.run_connector()
    assert balance == 900 and "may be cut off" in message
    exchange.network.advance_day()
    exchange.export_rows("receivables", *rows)
    assert exchange.run_connector() == (Decimal(1000 * len(rows)), "")


def test_needs_payables_although_the_exporter_deletes_old_files(exchange: Exchange) -> None:
    exchange.export_rows("payables")
    assert exchange.run_connector() == (Decimal(900), "")
    exchange.network.advance_day()
    for path in exchange.directory.glob("*.csv"):
        path.unlink()
    exchange.export_rows("receivables", "M-1,800", "C-1,-100")
    balance, message = exchange.run_connector()
    assert balance == 900 and "both receivables and payables" in message
    exchange.export_rows("payables")
    assert exchange.run_connector() == (Decimal(700), "")


@pytest.mark.parametrize("rows", [["M-1,unreadable", "C-1,-100"], ["M-1,1000", "M-1,5", "C-1,-100"]])
def test_writes_set_offs_although_the_import_fails(exchange: Exchange, rows: list[str]) -> None:
    exchange.set_off_bill()
    exchange.network.advance_day()
    exchange.export_rows("receivables", *rows)
    assert exchange.mill.run_connector()["error"]
    assert exchange.count_pending_files() == 1


def test_reports_an_exporter_that_has_stopped(exchange: Exchange) -> None:
    for _ in range(9):
        exchange.network.advance_day()
    assert "has an export of receivables" in exchange.mill.run_connector()["error"]


@pytest.mark.parametrize("is_exported_again", [False, True])
def test_new_setup_keeps_a_pending_file_unless_an_export_has_replaced_it(
    exchange: Exchange, is_exported_again: bool
) -> None:
    mill, day = exchange.mill, str(exchange.network.today)
    exchange.set_off_bill()
    exchange.network.advance_day()
    exchange.export_rows("receivables", "M-1,1000", "C-1,-100")
    assert exchange.run_connector()[1].startswith("Book set-offs/")
    mill.run_command("connector", "remove")
    assert len(mill.call("GET", "/v1/set-off-exports")["items"]) == 1
    if is_exported_again:
        mill.run_command("export", "odoo", "--from", day, "--to", day)
    mill.run_command("connector", "directory", str(exchange.directory), "--layout", "odoo", "--exports-are-booked")
    assert exchange.count_pending_files() == (0 if is_exported_again else 1)
    assert exchange.run_connector()[1].startswith("Book set-offs/") != is_exported_again


def test_removal_needs_confirmation_if_unreadable_books_may_have_a_set_off(exchange: Exchange) -> None:
    exchange.set_off_bill()
    exchange.network.advance_day()
    exchange.directory.rename(exchange.directory.with_name("moved"))
    with pytest.raises(RuntimeError, match="may have booked already"):
        exchange.mill.run_command("connector", "remove")
    exchange.mill.run_command("connector", "remove", "--yes")
    assert exchange.mill.call("GET", "/v1/connector")["program"] is None


def test_dates_each_move_itself_if_the_file_system_does_not(exchange: Exchange) -> None:
    network, booked = exchange.network, exchange.directory / "booked"
    exchange.set_off_bill()
    for open_amount in [1000, 700]:
        network.advance_day()
        exchange.export_rows("receivables", f"M-1,{open_amount}", "C-1,-100")
        balance, message = exchange.run_connector()
        assert message.startswith("Book set-offs/")
        if open_amount == 1000:
            # The second file is named after a day before the first move.
            exchange.set_off_bill("B-2")
            balance -= 300
            network.advance_day()
        (path,) = (exchange.directory / "set-offs").iterdir()
        path.rename(booked / path.name)
        set_time(booked, network.first_day, 12)
        new_balance, message = exchange.run_connector()
        assert new_balance == balance and "No finished export" in message
