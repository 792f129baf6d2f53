#!/usr/bin/env python3
"""Measures what a hub's history costs. Usage: history_benchmark.py PATH STEP[=NUMBER]...

`generate` writes a workload to PATH. The other steps take the directory of its running network, and use the `sinbrook` on
the `PATH` for the hub.
"""

import csv
import http.client
import json
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

ROOT = Path(sys.argv[1])
# The first letter of each firm's debtors. Every loop passes the hub, a customer and a supplier.
DEBTORS = {"h": "c", "c": "s", "s": "h"}
# The records have the settings, the audit list, the authors and the partners' recovery records.
PARTS = {
    "ledger": ("ledger.sqlite", "NOT LIKE '%record%'"),
    "records": ("ledger.sqlite", "LIKE '%record%'"),
    "books": ("ledger.sqlite-books", "IS NOT NULL"),
}


def generate(partner_count: int) -> None:
    count = partner_count // 2
    firms = ["hub"] + [f"{kind}{index}" for kind in "cs" for index in range(count)]
    pairs = [pair for i in range(count) for pair in [f"hub,c{i}", f"s{i},hub", f"c{i},s{i}", f"c{i},s{(i + 1) % count}"]]
    ROOT.mkdir()
    (ROOT / "firms.csv").write_text("firm,name\n" + "".join(f"{firm},{firm}\n" for firm in firms))
    (ROOT / "trustlines.csv").write_text("lender,borrower,limit\n" + "".join(f"{pair},1000000000\n" for pair in pairs))
    (ROOT / "invoices.csv").write_text("time_ms,invoice_id,creditor,debtor,amount\n")


def send_request(path: str, body: Any = None, method: str = "POST", firm: str = "hub") -> Any:
    node = NODES[firm]
    with closing(http.client.HTTPConnection(node["api_url"].removeprefix("http://"), timeout=300)) as connection:
        headers = {"Authorization": "Bearer " + node["api_token"]}
        connection.request("GET" if body is None else method, path, body if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        assert response.status < 300, response.read()
        return json.load(response)


def list_trustlines(firm: str = "hub") -> list[Any]:
    items, cursor = [], ""
    while cursor is not None:
        page = send_request("/v1/trustlines?limit=1000" + (cursor and "&cursor=" + cursor), firm=firm)
        items, cursor = items + page["items"], page["next_cursor"]
    return items


def list_debtors(firm: str = "hub") -> list[str]:
    return [item["id"] for item in list_trustlines(firm) if item["peer_name"][:1] == DEBTORS[firm[0]]]


def build_invoice(trustline: str, mean_amount: float) -> dict[str, str]:
    amount = f"{0.01 + random.expovariate(1 / mean_amount):.2f}"
    return {"trustline_id": trustline, "number": f"RE-{next(NUMBERS)}", "amount": amount}


def post_debts(invoice_count: int) -> int:
    """Adds `invoice_count` invoices to each trustline of the hub, and one to each other. Returns the hub's number."""

    def post_firm_debts(firm: str) -> None:
        count, total = (1, 2500) if firm[0] == "c" else (invoice_count, 5000)
        items = [build_invoice(id, total / count) for id in list_debtors(firm) for _ in range(count)]
        for offset in range(0, len(items), 1000):
            send_request("/v1/invoices/batch", {"items": items[offset : offset + 1000]}, firm=firm)

    list(ThreadPoolExecutor(4).map(post_firm_debts, NODES))
    return invoice_count * (len(NODES) - 1)


def run_lifts() -> int:
    """Clears until the hub's lifts stop, and returns the number of its hops."""

    def switch_clearing(is_enabled: bool) -> None:
        list(ThreadPoolExecutor(4).map(lambda firm: send_request("/v1/clearing", {"enabled": is_enabled}, "PUT", firm), NODES))

    def count_entries() -> int:
        return sum(item["entry_count"] for item in list_trustlines())

    counts = [count_entries()]
    switch_clearing(True)
    while len(counts) < 3 or counts[-1] == counts[0] or counts[-1] != counts[-2]:
        time.sleep(0.3 + len(NODES) / 1000)
        counts.append(count_entries())
    switch_clearing(False)
    while send_request("/v1/status")["reservation_count"]:
        time.sleep(0.1)
    return (count_entries() - counts[0]) // 2


def read_sizes() -> list[int]:
    """Returns the bytes of each of PARTS. An invoice empties the lift log, and a read updates the books."""
    send_request("/v1/invoices", build_invoice(list_debtors()[0], 1))
    send_request("/v1/invoices")
    databases = [(sqlite3.connect(f"file:{HUB}/{name}?mode=ro", uri=True), tables) for name, tables in PARTS.values()]
    return [db.execute(f"SELECT sum(pgsize) FROM dbstat WHERE name {tables}").fetchone()[0] for db, tables in databases]


def measure_growth(steps: dict[str, Callable[[], int]], round_count: int = 1) -> None:
    totals, sizes = {name: [0] * 4 for name in steps}, read_sizes()
    for name, run_step in list(steps.items()) * round_count:
        count, old_sizes, sizes = run_step(), sizes, read_sizes()
        totals[name] = [total + new - old for total, new, old in zip(totals[name], [count, *sizes], [0, *old_sizes])]
    for name, (count, *byte_counts) in totals.items():
        print(f"{count} {name}, bytes each:", *(f"{part} {size / count:.0f}" for part, size in zip(PARTS, byte_counts)))


def read_counter(path: Path, name: str) -> int:
    return next(int(line.split()[1]) for line in path.read_text().splitlines() if line.startswith(name))


def count_written_bytes() -> int:
    """Returns what the hub's threads that commit to the ledger have written."""
    tasks = Path(f"/proc/{send_request('/v1/status')['process_id']}/task").iterdir()
    return sum(read_counter(task / "io", "wchar") for task in tasks if (task / "comm").read_text() in ["engine\n", "storage\n"])


def invoices(count: int) -> None:
    measure_growth({"invoices in batches": lambda: post_debts(count)})


def lifts(round_count: int) -> None:
    measure_growth({"invoices": lambda: post_debts(1), "lift hops": run_lifts}, round_count)


def singles(count: int) -> None:
    def post_singles() -> int:
        byte_count, trustlines = count_written_bytes(), list_debtors()[:10]
        for index in range(count):
            send_request("/v1/invoices", build_invoice(trustlines[index % 10], 100))
        print(f"{(count_written_bytes() - byte_count) / count:.0f} B written for each single invoice")
        return count

    measure_growth({"single invoices": post_singles})


def run_with_probes(label: str, run_step: Callable[[], object], process_id: int) -> None:
    """Prints the time of `run_step`, the hub's peak private memory, and the latency of invoices on a synced trustline."""
    start, is_done, latencies, memory = time.time(), threading.Event(), [], [0]

    def post_probes() -> None:
        trustlines = list(PROBED)
        while not is_done.wait(0.02):
            with suppress(OSError, AssertionError):
                if len(trustlines) > 1:
                    trustlines.append(trustlines.pop(0))
                    if send_request(f"/v1/trustlines/{trustlines[0]}")["synced"]:
                        del trustlines[1:]
                    continue
                sent_at = time.time()
                send_request("/v1/invoices", build_invoice(trustlines[0], 1))
                latencies.append(time.time() - sent_at)

    def sample_memory() -> None:
        while not is_done.wait(0.05):
            memory.append(read_counter(Path(f"/proc/{process_id}/status"), "RssAnon") // 1000)

    for target in [post_probes, sample_memory]:
        threading.Thread(target=target, daemon=True).start()
    run_step()
    is_done.set()
    percentiles = [f"p{p} {sorted(latencies)[len(latencies) * p // 100] * 1000:.0f} ms" for p in (50, 99) if latencies]
    print(f"{label}: {time.time() - start:.1f} s, {max(memory)} MB; {len(latencies)} invoices", *percentiles)


def restart_hub(label: str, pattern: str, is_read: bool = False) -> None:
    """Stops the hub, deletes its files that match `pattern`, and measures its start until all trustlines are synced."""
    process_id = send_request("/v1/status")["process_id"]
    os.kill(process_id, signal.SIGTERM)
    with suppress(OSError):
        while Path(f"/proc/{process_id}/stat").read_text().split()[2] != "Z":
            time.sleep(0.05)
    for path in HUB.glob(pattern):
        path.unlink()
    log = open(ROOT / "hub.log", "a")
    process = subprocess.Popen(["sinbrook", "run", "--data-directory", HUB], stdout=log, stderr=log, start_new_session=True)

    def wait_until_synced() -> None:
        while True:
            with suppress(OSError, AssertionError):
                if send_request("/v1/status")["synced_count"] == len(NODES) - 1:
                    return send_request("/v1/invoices") if is_read else None
            time.sleep(0.2)

    run_with_probes(label, wait_until_synced, process.pid)


def first_page() -> None:
    def time_page(label: str) -> None:
        time.sleep(3)
        start = time.time()
        send_request("/v1/invoices")
        print(f"the first page 3 s after {label}: {(time.time() - start) * 1000:.0f} ms")

    post_debts(1)
    send_request("/v1/invoices")
    time_page(f"{run_lifts()} lift hops")
    paths = [f"/v1/trustlines/{item['id']}/finalize" for item in list_trustlines() if item["provisional"] != "0.00"]
    list(ThreadPoolExecutor(8).map(lambda path: send_request(path, {}), paths))
    time_page(f"the final set-off of {len(paths)} trustlines")


def store_record() -> None:
    run_with_probes("upload of the recovery record", lambda: send_request("/v1/recovery/store", {}), send_request("/v1/status")["process_id"])


def restart() -> None:
    restart_hub("restart", "none")


def catch_up() -> None:
    restart_hub("catch-up", "ledger.sqlite*")


def rebuild() -> None:
    restart_hub("restart and rebuild of the books", "ledger.sqlite-books*", is_read=True)


def backup() -> None:
    path, directory = ROOT / "hub.backup", ROOT / "restored"
    directory.mkdir()
    shutil.copy(HUB / "identity.key", directory)
    for command, data_directory in [("backup", HUB), ("restore", directory)]:
        start, arguments = time.time(), ["sinbrook", command, path, "--data-directory", data_directory]
        _, status, usage = os.wait4(subprocess.Popen(arguments, stdout=subprocess.DEVNULL).pid, 0)
        assert status == 0
        print(f"{command} of {path.stat().st_size / 1e6:.0f} MB: {time.time() - start:.1f} s, {usage.ru_maxrss // 1000} MB")
    path.unlink()
    shutil.rmtree(directory)


if not sys.argv[2].startswith("generate"):
    NODES = {row["firm"]: row for row in csv.DictReader((ROOT / "nodes.csv").open())}
    HUB, NUMBERS, PROBED = ROOT / "nodes/hub", iter(range(int(time.time()) % 10**5 * 10**5, 10**11)), list_debtors()[:20]
for step in sys.argv[2:]:
    function_name, *numbers = step.split("=")
    globals()[function_name](*map(int, numbers))
