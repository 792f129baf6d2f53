#!/usr/bin/env python3
"""Measures one firm's latency on a new HTTPS connection while clients flood the other firms of its host, on loopback."""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import ssl
import subprocess
import tempfile
import time

CLIENT_COUNT = 256
FIRM_COUNT = 40
SECONDS = 8
SIGN_IN = '{"name": "%d", "password": "not the password"}'

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program")
parser.add_argument("--base-port", type=int, default=10000)
arguments = parser.parse_args()
ADDRESS = ("127.0.0.1", arguments.base_port)
CORES = sorted(os.sched_getaffinity(0))
context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


async def send_request(firm_index: int, source: str, body: str) -> None:
    name = f"firm-{firm_index}.sinbrook.localhost"
    reader, writer = await asyncio.open_connection(*ADDRESS, ssl=context, server_hostname=name, local_addr=(source, 0))
    with contextlib.closing(writer):
        start = "POST /v1/session" if body else "GET /health"
        writer.write(f"{start} HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        assert (await reader.read())[9:12] == b"200" or source != ADDRESS[0]


async def send_hello(source: str, hello: bytes) -> None:
    """Costs the host a whole handshake, and the client almost nothing."""
    reader, writer = await asyncio.open_connection(*ADDRESS, local_addr=(source, 0))
    with contextlib.closing(writer):
        writer.write(hello)
        await reader.read(1)


async def run_client(mode: str, client_index: int) -> None:
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="firm-1.sinbrook.localhost").do_handshake()
    hello, source = output.read(), "127.1.0.1" if mode == "one address" else f"127.1.{client_index}.1"
    while True:
        with contextlib.suppress(OSError):
            if mode == "sign-ins":
                await send_request(1 + client_index % (FIRM_COUNT - 1), source, SIGN_IN % time.monotonic_ns())
            else:
                await send_hello(source, hello)


def run_flood(mode: str, client_indexes: range) -> None:
    async def run_clients() -> None:
        await asyncio.gather(*(run_client(mode, index) for index in client_indexes if mode != "none"))

    asyncio.run(run_clients())


async def measure_latencies() -> list[float]:
    latencies, deadline = [], time.monotonic() + SECONDS
    while (started_at := time.monotonic()) < deadline:
        await send_request(0, ADDRESS[0], "")
        latencies.append(1000 * (time.monotonic() - started_at))
        await asyncio.sleep(0.02)
    return sorted(latencies)


with tempfile.TemporaryDirectory() as directory:
    command = [arguments.program, "host", "--host-directory", directory, "--json"]
    options = ["--https-address", "--listen-address", "--first-api-address"]
    subprocess.check_output([*command, "init", *(f"{option}={ADDRESS[0]}:{ADDRESS[1] + index}" for index, option in enumerate(options))])
    context.load_verify_locations(f"{directory}/self-signed.pem")
    for index in range(FIRM_COUNT):
        subprocess.check_output([*command, "add", f"Firm {index}", "--currency", "EUR"])
    host = subprocess.Popen(["taskset", "-c", f"{CORES[0]},{CORES[1]}", *command, "run", "--log-level", "error"])
    try:
        os.sched_setaffinity(0, CORES[2:])
        while any(firm["state"] != "running" for firm in json.loads(subprocess.check_output([*command, "list"]))["items"]):
            time.sleep(0.2)
        for mode in ["none", "one address", "many addresses", "sign-ins"]:
            floods = [multiprocessing.Process(target=run_flood, args=(mode, range(index, CLIENT_COUNT, 2)), daemon=True) for index in range(2)]
            for flood in floods:
                flood.start()
            time.sleep(1)
            latencies = asyncio.run(measure_latencies())
            print(f"flood {mode}: p50 {latencies[len(latencies) // 2]:.1f} ms, p98 {latencies[len(latencies) * 98 // 100]:.1f} ms", flush=True)
            for flood in floods:
                flood.kill()
            time.sleep(2)
    finally:
        host.terminate()
        host.wait()
