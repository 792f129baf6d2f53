"""`posted-through` on a restored node plans its questions on the backup's log, which lacks an imported receipt. When the log returns, the
queued attestation ends that pending credit without a question, and the paid invoice is set off."""

import argparse
import os

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    format_day,
    get_recovery,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
    wait_until_running,
    write_file,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        firm, customer = network.nodes
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.open_trustlines([(0, 1)])
        assert (
            network.post_document(0, 1, "invoice", "INV-4711", 100000, issue_date=format_day(-9))[1]["state"] == "saved"
        )
        wait_for_holders(firm, 1)
        run_cli(firm, "backup", path)
        text = f"counterparty,number,type,issue_date,total\nf1,RC-1,receipt,{format_day(-2)},-1000.00\n"
        run_cli(firm, "import", write_file(network, "daybook.csv", text), "--yes", "--side", "receivables")
        assert network.get_trustline(0, 1)["receivables"]["pending_credit"] == "1000.00"
        wait_for_holders(firm, 1)

        destroy_directory(firm)
        if not options.control:
            customer.stop_process()
        restore_node(firm, phrase, path)
        assert not options.control or wait_until_running(firm)
        result = run_cli(firm, "posted-through", format_day(-1), is_checked=False)
        print(result.stdout, result.stderr)
        if not options.control:
            customer.start_process()
        assert wait_until_running(firm) and network.wait_until_synced(30), get_recovery(firm)
        assert network.post_document(1, 0, "invoice", "BILL-1", 100000)[1]["state"] == "saved"
        read_set_off = lambda: network.get_trustline(0, 1)["receivables"]["set_off"]
        wait_until(lambda: read_set_off() != "0.00", 5)
        print(
            "transfers:",
            len(firm.list_items("/v1/transfers?state=all")),
            "attention:",
            [item["kind"] for item in firm.list_items("/v1/attention")],
        )
        return report_result("the set-off of the paid invoice", "0.00", read_set_off())


run_main(run_scenario, control=0)
