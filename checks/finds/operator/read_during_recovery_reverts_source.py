"""A read of `GET /v1/source` while a recovered node downloads its record derives the source from a log, and stores it over the owner's
later choice. A firm that had changed from `books` to `typed` is `books` again on each trustline, so a typed payment is never booked."""

import argparse
import time

from driver import ProxiedNetwork, run_main, wait_until
from operator_support import destroy_directory, get_recovery, read_phrase, report_result, run_cli, wait_for_holders


def run_scenario(options: argparse.Namespace) -> bool:
    with ProxiedNetwork(3, options.base_port, delay=0.05) as network:
        network.create_nodes()
        firm, former_customer = network.nodes[0], network.nodes[2]
        phrase = read_phrase(firm)
        network.open_trustlines([(0, 1), (0, 2)])
        run_cli(firm, "source", "books")
        assert wait_until(lambda: network.get_trustline(0, 2)["receivables"]["source"] == "books", 15)
        former_customer.stop_process()
        run_cli(firm, "write-off", former_customer.name)
        run_cli(firm, "source", "typed")
        assert network.post_document(0, 1, "invoice", "INV-1", 100000)[1]["state"] == "saved"
        wait_for_holders(firm, 1)

        destroy_directory(firm)
        run_cli(firm, "recover", "--partner", network.get_dial_address(0, 1), phrase=phrase)
        firm.start_process()

        def is_running() -> bool:
            if not options.control:
                firm.get_json("/v1/source")
            return get_recovery(firm)["state"] == "running" and network.get_trustline(0, 1)["synced"]

        assert wait_until(is_running, 40, 0.02), get_recovery(firm)
        run_cli(firm, "confirm-payment", "f1", "PAY-1", "--amount", "300", "--invoice", "INV-1", "--unannounced")
        time.sleep(1)
        got = {"source": firm.get_json("/v1/source")["source"], "balance": network.get_trustline(0, 1)["balance"]}
        print("attention:", [item["kind"] for item in firm.list_items("/v1/attention")])
        return report_result("after the recovery", {"source": "typed", "balance": "700.00"}, got)


run_main(run_scenario, control=0)
