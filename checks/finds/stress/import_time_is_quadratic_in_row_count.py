# Not in CI: it measures time
"""An import of new invoices whose numbers could be dates or rounded integers (`JAN0001`, or 16 digits that end in 0) reads all open
invoices of the customer again for each row. 10% of the documented 200,000 rows take minutes, and every other import, bank statement and
payment run of the firm waits meanwhile (I12)."""

import time
from concurrent.futures import ThreadPoolExecutor

from driver import Network, run_main
from stress_support import get_day, read_cpu_seconds


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = network.nodes
        prefix = "INV" if options.control else options.prefix
        rows = [
            f"{customer.name},{prefix}{index:05},{get_day(-10)},{get_day(20)},{100 + index}.00\n"
            for index in range(options.row_count)
        ]
        content = "counterparty,number,issue_date,due_date,total\n" + "".join(rows)
        statement = (
            f"booking_date,counterparty,reference,amount,currency\n{get_day()},{customer.name},Thanks,1.00,EUR\n"
        )

        def send_timed(path, text):
            start = time.monotonic()
            status, _body = supplier.send_request("POST", path, text.encode(), options.timeout_seconds)
            return status, round(time.monotonic() - start, 1)

        with ThreadPoolExecutor(2) as pool:
            import_result = pool.submit(send_timed, "/v1/imports?side=receivables&collected_customers=none", content)
            time.sleep(1)
            statement_result = pool.submit(send_timed, "/v1/bank-statements", statement)
        print(
            f"expected: {options.row_count} rows ({len(content) >> 10} KiB) are imported in a few seconds, far below {options.timeout_seconds} s"
        )
        print(
            f"got (HTTP status or 0 for a timeout, seconds): import {import_result.result()}, a bank statement of one row {statement_result.result()}, CPU time {read_cpu_seconds(supplier)} s"
        )
        return import_result.result()[0] != 200


run_main(run_scenario, control=0, prefix="JAN", row_count=20000, timeout_seconds=120)
