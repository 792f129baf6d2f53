"""160 consecutive valid documents of 20 KB, here a supplier's payment confirmations that each name 100 long invoice numbers, make its customer's node upload
one segment of over 3 MiB. Each holder takes that for a violation, so that customer's connections to three other firms end every second, also after `block` and a restart."""

import collections
import time

from driver import Network, run_main
from operator_support import report_result, run_cli, wait_for_holders


def run_scenario(options):
    with Network(5, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        firm = network.nodes[0]
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4)])
        numbers = [f"{index + 100}".ljust(150 if options.control else 200, "X") for index in range(100)]
        for number in numbers:
            assert network.post_document(4, 0, "invoice", number, 10000)[1]["state"] == "saved"
        for index in range(330):
            _status, body = network.post_document(4, 0, "payment", f"PAY-{index}", 100, invoices=numbers)
            assert body.get("state") == "saved", body
        # The node would start this upload by itself within five minutes.
        run_cli(firm, "recovery", "--store", is_checked=False)
        run_cli(firm, "block", "f4")
        firm.stop_process()
        firm.start_process()
        time.sleep(10)
        states = collections.Counter()
        for index in range(30):
            states[network.post_document(0, 2, "invoice", f"INV-{index}", 100)[1].get("state")] += 1
            time.sleep(1)
        print(run_cli(firm, "recovery").stdout)
        print(
            "violations in the log of f2:",
            network.nodes[2].read_log().count("protocol violation"),
            "outbox:",
            len(firm.list_items("/v1/outbox")),
        )
        return report_result("answers to 30 invoices for the uninvolved firm f2", {"saved": 30}, dict(states))


run_main(run_scenario, control=0)
