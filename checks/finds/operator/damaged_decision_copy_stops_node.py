"""One inverted bit in decisions.jsonl, a redundant copy without a checksum, is merged into the intact ledger. The node then refuses that
ledger as corrupt at every start, also after the copy is deleted. A backup that the running node has written meanwhile fails in the same way."""

import argparse
import os

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, report_result, run_cli


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        firm = network.nodes[0]
        copy_path, backup_path = (
            os.path.join(firm.directory, "decisions.jsonl"),
            os.path.join(network.directory, "firm.backup"),
        )
        run_cli(firm, "write-off", "f2")
        if not options.control:
            with open(copy_path, "r+b") as file:
                content = bytearray(file.read())
                # The first hexadecimal digit of the trustline's id becomes a letter after f, or a sign.
                index = content.index(network.trustline_ids[0, 2].encode())
                content[index] ^= 0x10 if chr(content[index]).isalpha() else 0x40
                file.seek(0)
                file.write(content)
        backup = run_cli(firm, "backup", "--unencrypted", backup_path, is_checked=False)

        def try_start() -> bool:
            firm.stop_process()
            firm.load_token()
            firm.spawn_process()
            wait_until(lambda: firm.process.poll() is not None or firm.send_request("GET", "/v1/status")[0] == 200, 30)
            return firm.process.poll() is None

        try_start()
        firm.stop_process()
        os.remove(copy_path)
        got = {"starts without the copy": try_start()}
        print(firm.read_log().splitlines()[-1])
        destroy_directory(firm)
        got["backup starts"] = backup.returncode != 0 or (
            run_cli(firm, "restore", backup_path, is_checked=False).returncode == 0 and try_start()
        )
        return report_result("the firm", {"starts without the copy": True, "backup starts": True}, got)


run_main(run_scenario, control=0)
