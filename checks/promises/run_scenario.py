#!/usr/bin/env python3
"""Runs one scenario, and writes DIRECTORY.json. The node directories are deleted unless the scenario fails or --keep is given."""

import argparse
import json
import os
import shutil
import signal
import traceback
from pathlib import Path
from typing import NoReturn

from accounts import AccountsScenario
from common import (
    StallError,
)
from network import Network
from trade import TradeScenario


def end_run(network: Network, keeps_directory: bool) -> NoReturn:
    """Stop the nodes, write the record and exit, without waiting for other threads."""
    signal.alarm(0)
    network.stop_nodes()
    network.record_log_messages()
    network.log_event("ended", network.record["stalls"], *network.record["errors"])
    Path(network.directory + ".json").write_text(json.dumps(network.record))
    network.stop_nodes()
    if not (keeps_directory or network.record["stalls"] or network.record["errors"]):
        shutil.rmtree(network.directory, ignore_errors=True)
    os._exit(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("scenario", choices=["trade", "hosted", "large", "accounts"])
    parser.add_argument("seed", type=int)
    parser.add_argument("directory", type=os.path.abspath)
    parser.add_argument("--base-port", type=int, default=20000)
    parser.add_argument(
        "--duration", type=float, default=360, help="seconds of faults; the run ends at most 240 s later"
    )
    parser.add_argument("--keep", action="store_true")
    options = parser.parse_args()
    # A node that is paused when the caller's shell exits would get SIGHUP, unless it is in another session.
    if os.getpgrp() != os.getpid():
        os.setsid()
    os.makedirs(options.directory)
    scenario = AccountsScenario(options) if options.scenario == "accounts" else TradeScenario(options)
    network = scenario.network

    def handle_signal(signal_number: int, _frame: object) -> None:
        network.record["errors"].append(f"signal {signal_number} ended the scenario after {network.get_time()} s")
        end_run(network, True)

    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, handle_signal)
    signal.alarm(int(options.duration) + 240)
    try:
        scenario.run_scenario()
    except StallError as error:
        network.record["stalls"].append(str(error))
    except Exception:  # noqa: BLE001 (the record reports it)
        network.record["errors"].append(traceback.format_exc())
    end_run(network, options.keep)


if __name__ == "__main__":
    main()
