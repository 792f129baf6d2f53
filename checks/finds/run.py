#!/usr/bin/env python3
"""Runs the scripts of the subdirectories on real nodes, several at a time, and compares each result with its marker.

The environment variable SINBROOK names the program. README.md describes the markers and the exit statuses.
"""

import argparse
import contextlib
import os
import queue
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
PORTS_PER_JOB = 1000
# The ports of all jobs stay below the ephemeral range of Linux, which starts at 32768.
MAX_JOB_COUNT = 28
# Python exits with 1 after an uncaught exception, such as a failed import. That must not count as an expected failure.
LAUNCHER = """
import runpy, sys, traceback
del sys.argv[0]
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except Exception:
    traceback.print_exc()
    sys.exit(2)
"""


def has_marker(path: Path, marker: str) -> bool:
    return re.search(f"(?m)^# {marker}: ", path.read_text()) is not None


def list_scripts(names: list[str], includes_manual: bool) -> list[Path]:
    """Return the scripts that names select. Each name is AREA or AREA/SCRIPT."""
    paths = []
    for name in names or ["*"]:
        if "/" in name:
            paths.append((DIRECTORY / name).with_suffix(".py"))
            continue
        matches = sorted(path for path in DIRECTORY.glob(f"{name}/*.py") if not path.stem.endswith("_support"))
        if not matches:
            sys.exit(f"no such area: {name}")
        paths += [path for path in matches if includes_manual or not has_marker(path, "Not in CI")]
    return paths


def run_script(path: Path, arguments: list[str], log_path: Path, timeout_seconds: int) -> int | None:
    """Return the exit status of the script at path, or None after timeout_seconds."""
    environment = {**os.environ, "PYTHONPATH": f"{path.parent}:{DIRECTORY}", "PYTHONDONTWRITEBYTECODE": "1"}
    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            [sys.executable, "-u", "-c", LAUNCHER, path, *arguments],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    try:
        return process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        return None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def check_script(path: Path, base_ports: queue.Queue[int], options: argparse.Namespace) -> bool:
    """Run the script at path on a free range of ports, and return whether its result is the expected one."""
    expected_status = int(has_marker(path, "Expected failure") and not options.control)
    log_path = options.log_directory / f"{path.parent.name}-{path.stem}.log"
    base_port, start_time = base_ports.get(), time.monotonic()
    arguments = ["--base-port", str(base_port), *(["--control", "1"] if options.control else [])]
    status = run_script(path, arguments, log_path, options.timeout_seconds)
    base_ports.put(base_port)
    if status == expected_status:
        result, output = "expected failure" if status else "pass", ""
    else:
        result = {0: "UNEXPECTED PASS", 1: "FAIL", None: "TIMEOUT"}.get(status, "SETUP ERROR")
        output = "".join(f"\n    {line[:400]}" for line in log_path.read_text(errors="replace").splitlines()[-12:])
    print(f"{result:16} {path.parent.name}/{path.stem} ({time.monotonic() - start_time:.0f} s){output}", flush=True)
    return status == expected_status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="AREA[/SCRIPT]", help="default: all areas")
    parser.add_argument("--manual", action="store_true", help="include the scripts that CI leaves out")
    parser.add_argument("--control", action="store_true", help="leave each script's trigger out")
    parser.add_argument("--job-count", type=int, default=min(len(os.sched_getaffinity(0)), MAX_JOB_COUNT))
    parser.add_argument("--base-port", type=int, default=4000, help=f"each job takes the next {PORTS_PER_JOB} ports")
    parser.add_argument("--timeout-seconds", type=int, default=1200, help="for each script")
    parser.add_argument("--log-directory", type=Path, help="default: a new temporary directory")
    options = parser.parse_args()
    paths = list_scripts(options.names, options.manual)
    if missing_paths := [str(path) for path in paths if not path.exists()]:
        parser.error(f"no such script: {', '.join(missing_paths)}")
    options.log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="sinbrook-finds-"))
    options.log_directory.mkdir(parents=True, exist_ok=True)
    base_ports: queue.Queue[int] = queue.Queue()
    for index in range(options.job_count):
        base_ports.put(options.base_port + index * PORTS_PER_JOB)
    with ThreadPoolExecutor(options.job_count) as pool:
        failure_count = list(pool.map(lambda path: check_script(path, base_ports, options), paths)).count(False)
    print(f"{failure_count} of {len(paths)} scripts have an unexpected result. Logs: {options.log_directory}")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
