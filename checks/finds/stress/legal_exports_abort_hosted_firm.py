# Not in CI: it takes minutes or gigabytes
"""A hosted firm with the default 1,024 MB imports complete exports of 200,000 rows and 30 MiB, one at a time. Its process aborts for lack of
memory within five of them, although each is within the documented limits (I12)."""

import re

from driver import Network, log_message, run_main, wait_until
from stress_support import get_day, start_hosted_network


def run_scenario(options):
    padding = "" if options.control else "X" * 110
    with Network(2, options.base_port) as network:
        firm = start_hosted_network(network)
        network.open_trustlines([(0, 1)])
        fields = f"{get_day(-10)},{get_day(60)},100.00"
        for index in range(5):
            rows = [
                f"{network.nodes[1].name},INV-{padding}{number + 20000 * index},{fields},{100 - index}.00\n"
                for number in range(200000)
            ]
            content = ("counterparty,number,issue_date,due_date,total,open_amount\n" + "".join(rows)).encode()
            query = f"complete=true&confirm=true&side=receivables&posted_through={get_day(index - 5)}&set_offs_through=none&collected_customers=none"
            status, _ = firm.send_request("POST", "/v1/imports?" + query, content, 200)
            assert wait_until(
                lambda: firm.send_request("GET", "/v1/status", timeout=100)[1].get("pending_count") == 0, 100, 1
            )
            state = firm.get_firm_state()
            log_message(
                f"export {index + 1} of {len(content) >> 20} MiB: HTTP {status}, failure_count {state['failure_count']}"
            )
            if state["failure_count"]:
                break
        print("expected: the firm keeps running")
        print(
            f"got: failure_count {state['failure_count']}, {re.findall('memory allocation of [0-9]+ bytes failed', firm.read_log())[:1]}"
        )
        return state["failure_count"] > 0


run_main(run_scenario, control=0)
