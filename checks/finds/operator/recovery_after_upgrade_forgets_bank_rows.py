# Not in CI: it needs release 0.4.0
"""The bank rows of release 0.4.0 stay in transfers.sqlite, which the recovery record lacks. After an upgrade and `recover`, an invoice
that a skipped bank credit has paid is no longer held, and is set off."""

import os
import time

from driver import Network, run_main
from operator_support import (
    destroy_directory,
    format_day,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    upgrade_node,
    wait_for_holders,
    wait_until_running,
    write_file,
)


def run_scenario(options):
    with Network(2, options.base_port) as network:
        for node in network.nodes:
            node.binary = os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, customer = network.nodes
        rows = f"date,counterparty,amount,currency,text\n{format_day(-2)},Parent Holding,800.00,EUR,Prepayment of invoice INV-4711\n"
        print(run_cli(firm, "bank-statement", write_file(network, "bank.csv", rows), is_checked=False).stdout)
        for node in network.nodes:
            upgrade_node(node)
        phrase = read_phrase(firm)
        wait_for_holders(firm, 1)
        if not options.control:
            destroy_directory(firm)
            recover_node(firm, phrase, customer)
        assert wait_until_running(firm)
        assert network.post_document(0, 1, "invoice", "INV-4711", 80000)[1]["state"] == "saved"
        assert network.post_document(1, 0, "invoice", "BILL-1", 80000)[1]["state"] == "saved"
        time.sleep(5)
        has_failed = report_result(
            "listed transfers", ["800.00"], [item["amount"] for item in firm.list_items("/v1/transfers")]
        )
        return has_failed | report_result(
            "set-offs of the paid invoice", [], [item["bilateral"] for item in firm.list_items("/v1/notices")]
        )


run_main(run_scenario, control=0)
