"""A run is interrupted while one supplier is offline, and another run follows. The repeat that finishes the first run names only the second one, so its file is never written and its bills are never paid."""

import signal
import subprocess

import driver
from payrun_support import Firms, report_result, sum_transfers


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill", "Dairy"], [(0, 1), (0, 2)]) as firms:
        bakery, mill, dairy = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "M-1", "1000", "--due-date", firms.get_day())
        firms.run_command(dairy, "invoice", "Bakery", "D-1", "400", "--due-date", firms.get_day())
        firms.wait_until_idle()
        dairy.set_paused(True)
        command = firms.build_command(bakery, "payment-run", "--due-by", firms.get_day(), "--yes")
        with subprocess.Popen(command, cwd=firms.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            assert driver.wait_until(lambda: mill.list_items("/v1/holds"), 20, 0.02), (
                "the mill got no announcement within 20 s"
            )
            bakery.stop_process(signal.SIGKILL)
        dairy.stop_process(signal.SIGKILL)
        bakery.start_process()
        assert driver.wait_until(lambda: firms.get_trustline(0, 1)["synced"], 60)
        (first_run,) = bakery.list_items("/v1/payment-runs")
        assert first_run["state"] == "incomplete", first_run
        if not options.control:
            firms.run_command(mill, "invoice", "Bakery", "M-2", "50", "--due-date", firms.get_day())
        transfers, result = firms.make_payment_run(bakery)
        print(f"repeat while the dairy is offline:\n{result.stdout}{result.stderr}")
        dairy.start_process()
        firms.wait_until_idle()
        rows, result = firms.make_payment_run(bakery)
        print(f"repeat once the dairy is online:\n{result.stdout}{result.stderr}")
        first_run = bakery.get_json(f"/v1/payment-runs/{first_run['id']}")
        print(
            f"run {first_run['id']} is {first_run['state']} and pays {first_run['total']}; the written files pay {sum_transfers(transfers + rows)}"
        )
        is_named = first_run["state"] != "ready" or first_run["id"] in result.stdout + result.stderr
        return report_result(f"the repeat names the finished run {first_run['id']}", True, is_named)


driver.run_main(run_scenario, control=0)
