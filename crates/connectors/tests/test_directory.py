"""The watched directory, on real nodes."""

import os
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

from nodes import Network, wait_until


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
