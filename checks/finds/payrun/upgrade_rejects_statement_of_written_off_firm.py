# Not in CI: it needs release 0.5.0
"""Under release 3634e900 (SINBROOK_OLD), Mill writes off Bakery, with which it has provisional amounts in both directions, and
writes a signed statement. The new `verify` calls that statement altered. After the upgrade it also rejects the statement that the
new node writes. With `--mode source`, there is one direction and a change of the source to `books`. The control has one direction."""

import os
import subprocess

import driver
from payrun_support import Firms, report_result

FIRST_LOOP, SECOND_LOOP = [(0, 1), (1, 2), (2, 0)], [(1, 0), (0, 3), (3, 1)]


def clear_loop(firms, pairs, number, cents):
    for pair in pairs:
        assert firms.post_document(*pair, "invoice", number, cents)[1]["state"] == "saved"
    assert driver.wait_until(lambda: all(firms.get_balance(*pair) == 0 for pair in pairs), 150), "no lift within 150 s"
    firms.wait_until_idle()


def run_scenario(options):
    new_binary, driver.BINARY = os.environ["SINBROOK"], os.environ["SINBROOK_OLD"]
    with Firms(options.base_port, ["Mill", "Bakery", "Cafe", "Farm"], FIRST_LOOP + SECOND_LOOP[1:]) as firms:
        mill, bakery = firms.nodes[:2]
        clear_loop(firms, FIRST_LOOP, "A-1", 100000)
        if not options.control and options.mode == "source":
            firms.run_command(mill, "source", "books"), firms.wait_until_idle()
        elif not options.control:
            clear_loop(firms, SECOND_LOOP, "B-1", 40000)
        bakery.stop_process()
        firms.run_command(mill, "write-off", "Bakery")
        firms.advance_days(2)
        period = ["--trustline", "Bakery", "--from", firms.get_day(-2), "--to", firms.get_day(-1)]
        firms.run_command(mill, "statement", "notices", *period, "--output", "old.json")
        mill.stop_process()
        mill.binary = new_binary
        mill.start_process()
        firms.run_command(mill, "statement", "notices", *period, "--output", "new.json")
        exit_codes = []
        for name in ("old.json", "new.json"):
            command = [new_binary, "verify", os.path.join(firms.directory, name)]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            print(name, result.stderr.strip())
            exit_codes.append(result.returncode)
        return report_result(
            "exit codes of verify for the statements from before and after the upgrade", [0, 0], exit_codes
        )


driver.run_main(run_scenario, control=0, mode="directions")
