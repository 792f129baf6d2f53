# Not in CI: it needs release 0.4.0
"""Release 0.4.0 has skipped a bank credit that prepays an invoice. The firm upgrades, and later recovers from three current holders.
Each record has the credit, but the merge deletes it, so the paid invoice is set off. The control has no loss. It needs SINBROOK_OLD."""

import argparse
import os
import time

from driver import Network, map_parallel, run_main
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


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(4, options.base_port) as network:
        for node in network.nodes:
            node.binary = os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        firm = network.nodes[0]
        row = f"{format_day(-2)},Parent Holding,800.00,EUR,Prepayment of invoice INV-4711"
        path = write_file(network, "bank.csv", f"date,counterparty,amount,currency,text\n{row}\n")
        run_cli(firm, "bank-statement", path, is_checked=False)
        map_parallel(upgrade_node, network.nodes)
        phrase = read_phrase(firm)
        wait_for_holders(firm, 3)
        if not options.control:
            destroy_directory(firm)
            recover_node(firm, phrase, network.nodes[1])
        assert wait_until_running(firm)
        assert network.post_document(0, 1, "invoice", "INV-4711", 80000)[1]["state"] == "saved"
        assert network.post_document(1, 0, "invoice", "BILL-1", 80000)[1]["state"] == "saved"
        time.sleep(5)
        got = [[item["amount"] for item in firm.list_items("/v1/transfers")], len(firm.list_items("/v1/notices"))]
        return report_result("listed transfers, and number of set-offs", [["800.00"], 0], got)


run_main(run_scenario, control=0)
