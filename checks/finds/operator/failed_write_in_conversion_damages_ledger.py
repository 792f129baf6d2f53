# Not in CI: it needs release 0.4.0
"""One sync fails during the first start after `restore` of a backup of release 0.4.0. The node ignores that its switch to WAL mode has failed,
converts the ledger without writing its checksums, and from then on refuses it as corrupt. The script needs strace."""

import os
import shutil
import signal
import subprocess

from driver import BINARY, Network, run_main, wait_until
from operator_support import reload_token, report_result, run_cli


def run_scenario(options):
    with Network(2, options.base_port) as network:
        firm = network.nodes[0]
        firm.binary = os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        backup_path = os.path.join(network.directory, "firm.backup")
        run_cli(firm, "backup", backup_path)
        firm.stop_process()
        firm.binary, failures = BINARY, []
        for call_index in [1000] if options.control else range(1, 7):
            shutil.rmtree(firm.directory)
            run_cli(firm, "restore", backup_path)
            reload_token(firm)
            injection = [
                "strace",
                "-f",
                "-o",
                os.devnull,
                "-e",
                "trace=fsync",
                "-e",
                f"inject=fsync:error=ENOSPC:when={call_index}",
            ]
            process = subprocess.Popen(
                [*injection, BINARY, "run", "--data-directory", firm.directory],
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
            if not wait_until(lambda: process.poll() is not None, 3):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            firm.spawn_process()
            wait_until(lambda: not firm.is_online() or firm.send_request("GET", "/v1/status")[0] == 200, 30)
            if not firm.is_online():
                failures.append((call_index, firm.read_log().splitlines()[-1][:50]))
            firm.stop_process()
        return report_result("failed syncs after which the node does not start again", [], failures)


run_main(run_scenario, control=0)
