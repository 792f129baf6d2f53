"""A holder that is dropped and chosen again on one connection (`write-off`, then `--undo`; `close`, then `reopen`) has discarded the
record and gets no new snapshot, while `sinbrook recovery` calls it up to date. After a lost disk, a `queued` invoice is gone.

`--trigger write-off` uses a firm with one holder. `--trigger close` uses one with three, of which the other two have the whole record."""

import argparse
import time

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    edit_config,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    holder_count = 1 if options.trigger == "write-off" else 3
    with Network(holder_count + 2, options.base_port) as network:
        network.create_nodes()
        firm, holder, customer = network.nodes[0], network.nodes[holder_count], network.nodes[-1]
        customer_index, phrase = holder_count + 1, read_phrase(firm)
        if holder_count == 1:
            firm.stop_process()
            edit_config(firm, recovery_holder_count=1)
            firm.start_process()
        network.open_trustlines([(0, index) for index in range(1, holder_count + 1)])
        wait_for_holders(firm, holder_count)
        network.open_trustlines([(0, customer_index)])
        customer.stop_process()
        run_cli(firm, "account", customer.name, "C-17")
        assert network.post_document(0, customer_index, "invoice", "INV-1", 500000)[1]["state"] == "queued"
        wait_for_holders(firm, holder_count)

        if not options.control:
            commands = [("write-off",), ("write-off", "--undo")] if holder_count == 1 else [("close",), ("reopen",)]
            for command in commands:
                run_cli(firm, *command, holder.name)
                # The holders are chosen again with each upload, so within five minutes.
                run_cli(firm, "recovery", "--store")
                time.sleep(1)
        assert network.post_document(0, customer_index, "invoice", "INV-2", 100)[1]["state"] == "queued"
        wait_for_holders(firm, holder_count)
        print(run_cli(firm, "recovery").stdout)

        destroy_directory(firm)
        recover_node(firm, phrase, holder)
        wait_until(lambda: get_recovery(firm)["state"] == "running", 15)
        customer.start_process()
        wait_until(lambda: network.get_trustline(customer_index, 0)["balance"] == "-5001.00", 15)
        print(
            "refusals:",
            firm.list_items("/v1/refusals"),
            "attention:",
            [item["kind"] for item in firm.list_items("/v1/attention")],
        )
        got = {
            "state": get_recovery(firm)["state"],
            "saved": sorted(item["number"] for item in customer.list_items("/v1/invoices")),
            "outbox": [item["number"] for item in firm.list_items("/v1/outbox")],
            "account code": network.get_trustline(0, customer_index)["account_code"],
        }
        return report_result(
            "after the recovery",
            {"state": "running", "saved": ["INV-1", "INV-2"], "outbox": [], "account code": "C-17"},
            got,
        )


run_main(run_scenario, control=0, trigger="write-off")
