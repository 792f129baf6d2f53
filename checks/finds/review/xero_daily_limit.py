"""A new Xero app has 1,000 calls a day for each organisation. The node's own schedule needs 1,440 for idle books.

The script advances the node's clocks through 24 hours, and starts no run itself. --daily-limit 5000 leaves the trigger out.
"""

import time

import driver
from review_support import Pair, XeroMock, report_result


def run_scenario(options):
    # The connector's timer uses CLOCK_MONOTONIC.
    driver.PRELOAD_SOURCE = driver.PRELOAD_SOURCE.replace(
        "id == CLOCK_BOOTTIME", "id == CLOCK_BOOTTIME || id == CLOCK_MONOTONIC"
    )
    with Pair(options.base_port) as pair:
        pair.start_nodes()
        xero = XeroMock(pair, options.daily_limit)
        books = xero.organisations["Mill"]
        books.add_invoice("ACCREC", "Bakery", "M-1", "1000.00", pair.get_day(-2))
        books.add_receipt(pair.get_day())
        status, errors = pair.connect_xero(pair.mill), []
        pair.bakery.stop_process()
        token_request_count = xero.token_request_count
        for _ in range(24 * 60 - 5):
            driver.advance_clocks(pair, 60)
            time.sleep(0.02)
            last_run_at = status["last_run_at"]
            if xero.token_request_count > token_request_count:
                assert driver.wait_until(
                    lambda: pair.mill.get_json("/v1/connector")["last_run_at"] != last_run_at, 30, 0.02
                )
            status, token_request_count = pair.mill.get_json("/v1/connector"), xero.token_request_count
            if status["last_run_at"] != last_run_at:
                errors.append(status["error"])
        assert len(errors) >= 12, f"only {len(errors)} scheduled runs in 24 hours"
        failures = [error for error in errors if error]
        print(f"{len(errors)} scheduled runs, {books.call_count} accepted calls, first error: {failures[:1]}")
        return report_result(
            "runs that the daily limit has stopped", 0, sum("rate limit" in error for error in failures)
        )


driver.run_main(run_scenario, base_port=6000, daily_limit=1000)
