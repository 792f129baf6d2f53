"""A node runs for two seconds with a clock that is a week ahead, while its peer is offline. No daily summary ever lists the bills that set-offs pay in the following week."""

import time

import driver
from payrun_support import Firms, report_result, run_webhook


def run_scenario(options):
    port = options.base_port + 900
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms, run_webhook(port) as notifications:
        mill, bakery = firms.nodes

        def restart_bakery(clock_change=0):
            """A start checks the channels at once."""
            bakery.stop_process()
            bakery.control[0] += clock_change
            bakery.start_process()
            time.sleep(2)

        firms.run_command(bakery, "notify", "webhook", f"http://127.0.0.1:{port}/")
        mill.stop_process()
        clock_error = 0 if options.control else 7 * 86400
        restart_bakery(clock_error)
        restart_bakery(-clock_error)
        mill.start_process()
        firms.wait_until_idle()
        firms.run_command(mill, "invoice", "Bakery", "M-1", "300")
        firms.run_command(bakery, "invoice", "Mill", "B-1", "300")
        assert driver.wait_until(lambda: not firms.list_open_amounts(bakery, "payable"), 30), (
            "M-1 was not set off within 30 s"
        )
        for _ in range(10):
            firms.advance_days(1)
            restart_bakery()
        numbers = [
            item["number"]
            for notification in notifications
            if notification["kind"] == "daily_summary"
            for item in notification["items"]
        ]
        return report_result("bills in the summaries of the next 10 days", ["M-1"], sorted(set(numbers)))


driver.run_main(run_scenario, control=0)
