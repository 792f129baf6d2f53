# Not in CI: it takes minutes or gigabytes
"""One large customer is offline while its supplier imports one complete export a day. The queued statements are all charged to
today's quota of scanned rows, so from some day on each export is refused as a whole, also for the customers that are online (I2, I3, L7)."""

import time

from driver import Network, advance_clocks, install_preload, log_message, run_main, wait_until
from stress_support import get_day, read_memory_mb


def run_scenario(options):
    with Network(3, options.base_port) as network:
        install_preload(network)
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        supplier, large_customer, small_customer = network.nodes
        issue_date, due_date = get_day(-10), get_day(90)

        def import_export(day):
            # The large customer pays one more invoice each day, and the small customer 1.00 of its invoice.
            rows = [
                f"{large_customer.name},INV-{index},{issue_date},{due_date},10.00,10.00\n"
                for index in range(day, options.row_count)
            ]
            rows.append(f"{small_customer.name},SMALL-1,{issue_date},{due_date},100.00,{100 - day}.00\n")
            query = f"complete=true&side=receivables&posted_through={get_day(day)}&set_offs_through=none&collected_customers=none"
            content = "counterparty,number,issue_date,due_date,total,open_amount\n" + "".join(rows)
            start = time.monotonic()
            status, body = supplier.send_request("POST", "/v1/imports?" + query, content.encode(), timeout=600)
            log_message(
                f"export of day {day}: HTTP {status} after {time.monotonic() - start:.1f} s, peak memory {read_memory_mb(supplier)} MB",
                body.get("error", ""),
            )
            return status

        def wait_for_outbox(peer):
            is_saved = lambda: (
                network.get_trustline(0, peer)["synced"] and network.get_trustline(0, peer)["pending_count"] == 0
            )
            assert wait_until(is_saved, 120), f"the outbox for node {peer} is not empty after 120 s"

        assert import_export(0) == 200
        wait_for_outbox(1)
        if not options.control:
            large_customer.stop_process()
        refused_days = []
        for day in range(1, options.day_count + 1):
            advance_clocks(network, 86400)
            if import_export(day) != 200:
                refused_days.append(day)
            if options.control:
                wait_for_outbox(1)
            if len(refused_days) == 2:
                break
        wait_for_outbox(2)
        balance = network.get_trustline(0, 2)["balance"]
        print(
            f"expected: no refused export, and a balance of {100 - day}.00 with the small customer, which was always online"
        )
        print(f"got: refused exports on days {refused_days}, and a balance of {balance}")
        return bool(refused_days) or balance != f"{100 - day}.00"


run_main(run_scenario, control=0, row_count=199000, day_count=20)
