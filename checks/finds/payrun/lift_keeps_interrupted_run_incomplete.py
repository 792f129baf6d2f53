"""A run is interrupted by a crash, and a loop then cancels debt of a bill that is not in the run. With all suppliers online, no repeat finishes the run until the next cut-off."""

import signal
import subprocess

import driver
from payrun_support import Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Bakery", "Mill", "Dairy"], [(0, 1), (0, 2), (1, 2)]) as firms:
        bakery, mill, dairy = firms.nodes
        day, later_day = firms.get_day(), firms.get_day(30)
        firms.run_command(mill, "invoice", "Bakery", "M-1", "1000", "--due-date", day)
        firms.run_command(mill, "invoice", "Bakery", "M-2", "500", "--due-date", later_day)
        firms.run_command(dairy, "invoice", "Bakery", "D-1", "400", "--due-date", day)
        firms.wait_until_idle()
        # The pause only keeps the run open until the kill.
        dairy.set_paused(True)
        command = firms.build_command(bakery, "payment-run", "--due-by", day, "--yes")
        with subprocess.Popen(command, cwd=firms.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            assert driver.wait_until(lambda: mill.list_items("/v1/holds"), 20, 0.02), (
                "the mill got no announcement within 20 s"
            )
            bakery.stop_process(signal.SIGKILL)
        dairy.set_paused(False)
        bakery.start_process()
        firms.wait_until_idle()
        (run,) = bakery.list_items("/v1/payment-runs")
        firms.run_command(bakery, "invoice", "Dairy", "B-1", "700", "--due-date", later_day)
        if not options.control:
            firms.run_command(dairy, "invoice", "Mill", "D-2", "300", "--due-date", later_day)
            assert driver.wait_until(lambda: firms.get_balance(1, 0) == 1200, 200), (
                "the loop was not lifted within 200 s"
            )
        firms.wait_until_idle()
        for _ in range(2):
            _, result = firms.make_payment_run(bakery)
        print(result.stdout + result.stderr)
        return report_result(
            "state of the interrupted run after two repeats",
            "ready",
            bakery.get_json(f"/v1/payment-runs/{run['id']}")["state"],
        )


driver.run_main(run_scenario, control=0)
