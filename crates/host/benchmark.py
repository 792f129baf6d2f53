#!/usr/bin/env python3
"""Measures the memory of a host with many firms, and how long it takes to return after a kill with a cold page cache."""

import argparse
import json
import os
import random
import subprocess
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

TRUSTLINES_PER_FIRM = 7.5
INVOICES_PER_TRUSTLINE = 4
IDLE_SECONDS = 45

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program", type=Path)
parser.add_argument("directory", type=Path, help="created and filled unless it exists")
parser.add_argument("--firms", type=int, default=1000)
parser.add_argument("--cores", default="0,1", help="of the host and its firms")
parser.add_argument("--base-port", type=int, default=10000)
parser.add_argument("--restarts", type=int, default=3)
arguments = parser.parse_args()
HOST_COMMAND = [arguments.program, "host", "--host-directory", arguments.directory]
Firm = dict[str, Any]


def run_command(*words: str) -> Any:
    return json.loads(subprocess.check_output([*HOST_COMMAND, "--json", *words]))


def start_host() -> subprocess.Popen[bytes]:
    log_path = arguments.directory / "log"
    with log_path.open("w") as log:
        host = subprocess.Popen(["taskset", "-c", arguments.cores, *HOST_COMMAND, "run"], stderr=log)
    while "the host is running" not in log_path.read_text():
        assert host.poll() is None, log_path.read_text()
        time.sleep(0.1)
    return host


def send_request(firm: Firm, path: str, body: Any = None) -> Any:
    config = tomllib.loads(Path(firm["data_directory"], "config.toml").read_text())
    headers = {"Authorization": f"Bearer {config['api_token']}"}
    request = urllib.request.Request(f"http://{config['api_address']}{path}", body and json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def wait_until_synced(firms: list[Firm]) -> None:
    for firm in firms:
        while (status := send_request(firm, "/v1/status"))["synced_count"] < status["trustline_count"] or status["pending_count"]:
            time.sleep(0.2)


def open_trustlines(firms: list[Firm]) -> None:
    generator = random.Random(1)
    peers: dict[str, dict[str, Firm]] = {firm["id"]: {} for firm in firms}
    while sum(map(len, peers.values())) < 2 * TRUSTLINES_PER_FIRM * len(firms):
        first, second = generator.sample(firms, 2)
        peers[first["id"]][second["id"]], peers[second["id"]][first["id"]] = second, first
    for index, firm in enumerate(firms):
        limits = {"granted_limit": "1000000", "accepted_limit": "1000000"}
        # The firm that opens its side last dials.
        items = [
            {"peer_key": peer["address"][:64], "address": peer["address"] if peer in firms[:index] else None, **limits}
            for peer in peers[firm["id"]].values()
        ]
        send_request(firm, "/v1/trustlines/batch", {"items": items})


def post_invoices(firm: Firm) -> None:
    generator = random.Random(firm["id"])
    items = [
        {"trustline_id": trustline["id"], "number": f"{trustline['id']}-{index}", "amount": str(generator.randint(1, 999))}
        for trustline in send_request(firm, "/v1/trustlines")["items"]
        for index in range(INVOICES_PER_TRUSTLINE // 2)
    ]
    assert all("state" in item for item in send_request(firm, "/v1/invoices/batch", {"items": items})["items"])


def print_usage(label: str, host: subprocess.Popen[bytes]) -> None:
    pids = [host.pid] + [firm["pid"] for firm in run_command("list")["items"]]

    def sum_megabytes(file_name: str, field: str, selected_pids: list[int]) -> int:
        texts = (Path(f"/proc/{pid}/{file_name}").read_text() for pid in selected_pids)
        return sum(int(text.split(f"\n{field}:")[1].split()[0]) for text in texts) * 1024 // 10**6

    ticks = sum(sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[11:13])) for pid in pids)
    print(
        f"{label}: PSS {sum_megabytes('smaps_rollup', 'Pss', pids)} MB (host {sum_megabytes('smaps_rollup', 'Pss', pids[:1])}),",
        f"page tables {sum_megabytes('status', 'VmPTE', pids)} MB, CPU {ticks / os.sysconf('SC_CLK_TCK'):.1f} s",
        flush=True,
    )


def evict_page_cache() -> None:
    for path in filter(Path.is_file, arguments.directory.rglob("*")):
        with path.open() as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def fill_host() -> None:
    options = ["--https-address", "--listen-address", "--first-api-address"]
    run_command("init", *(f"{option}=127.0.0.1:{arguments.base_port + index}" for index, option in enumerate(options)))
    host = start_host()
    try:
        firms = [run_command("add", f"Firm {index}", "--currency", "EUR") for index in range(arguments.firms)]
        open_trustlines(firms)
        wait_until_synced(firms)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(post_invoices, firms))
        wait_until_synced(firms)
        print_usage("while clearing", host)
        while any(send_request(firm, "/v1/status")["reservation_count"] for firm in firms):
            time.sleep(5)
        time.sleep(IDLE_SECONDS)
        print_usage("after clearing", host)
    finally:
        host.kill()


def measure_restart() -> None:
    evict_page_cache()
    firms, started_at = run_command("list")["items"], time.monotonic()
    host = start_host()
    try:
        running_seconds = time.monotonic() - started_at
        wait_until_synced(firms)
        print_usage(f"running after {running_seconds:.1f} s, all synced after {time.monotonic() - started_at:.1f} s", host)
        time.sleep(IDLE_SECONDS)
        print_usage(f"{IDLE_SECONDS} s later", host)
    finally:
        host.kill()


if not arguments.directory.exists():
    fill_host()
for _ in range(arguments.restarts):
    time.sleep(5)
    measure_restart()
