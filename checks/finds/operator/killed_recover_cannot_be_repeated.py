"""`recover` is killed while it switches its new ledger to WAL mode. Every repeat then fails with "attempt to write a readonly database", and
the directory has no config.toml to run. The script needs strace."""

import os
import shutil
import subprocess
import time

from driver import BINARY, Network, run_main
from operator_support import destroy_directory, read_phrase, report_result, run_cli, wait_for_holders


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, partner = network.nodes
        phrase = read_phrase(firm)
        wait_for_holders(firm, 1)
        time.sleep(2)
        destroy_directory(firm)
        arguments, failures = ["recover", "--partner", partner.address], []
        for call_index in [1000] if options.control else range(1, 16):
            shutil.rmtree(firm.directory, ignore_errors=True)
            injection = [
                "strace",
                "-f",
                "-o",
                os.devnull,
                "-e",
                "trace=fsync",
                "-e",
                f"inject=fsync:signal=KILL:when={call_index}",
            ]
            subprocess.run(
                [*injection, BINARY, *arguments, "--data-directory", firm.directory],
                env=dict(os.environ, SINBROOK_RECOVERY_PHRASE=phrase),
                capture_output=True,
                check=False,
            )
            results = [run_cli(firm, *arguments, phrase=phrase, is_checked=False) for _ in range(2)]
            if results[-1].returncode:
                failures.append((call_index, results[-1].stderr.strip()[:70]))
        return report_result("syncs after which a killed `recover` cannot be repeated", [], failures)


run_main(run_scenario, control=0)
