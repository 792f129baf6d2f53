#!/usr/bin/env python3
"""Runs one scenario, and writes DIRECTORY.json. The node directories are deleted unless the scenario fails or --keep is given."""

import argparse
import json
import os
import shutil
import signal
import traceback
from typing import Any

from accounts import AccountsScenario
from common import (
    StallError,
)
from trade import TradeScenario


class DeadlineError(BaseException):
    """The run exceeded its share of the time limit."""


def raise_deadline_error(*_: Any) -> None:
    raise DeadlineError


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("scenario", choices=["trade", "hosted", "large", "accounts"])
    parser.add_argument("seed", type=int)
    parser.add_argument("directory", type=os.path.abspath)
    parser.add_argument("--base-port", type=int, default=20000)
    parser.add_argument(
        "--duration", type=float, default=420, help="seconds of faults; the run ends at most 240 s later"
    )
    parser.add_argument("--keep", action="store_true")
    options = parser.parse_args()
    os.makedirs(options.directory)
    scenario = AccountsScenario(options) if options.scenario == "accounts" else TradeScenario(options)
    network = scenario.network
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, raise_deadline_error)
    signal.alarm(int(options.duration) + 240)
    try:
        scenario.run_scenario()
    except StallError as error:
        network.record["stalls"].append(str(error))
    except (Exception, DeadlineError):  # noqa: BLE001 (the record reports it)
        network.record["errors"].append(traceback.format_exc())
    finally:
        signal.alarm(0)
        network.stop_nodes()
    network.record_log_messages()
    network.log_event("ended", network.record["stalls"], *network.record["errors"])
    with open(options.directory + ".json", "w") as file:
        json.dump(network.record, file)
    if not (options.keep or network.record["stalls"] or network.record["errors"]):
        shutil.rmtree(options.directory, ignore_errors=True)
    network.stop_nodes()
    os._exit(0)


if __name__ == "__main__":
    main()
