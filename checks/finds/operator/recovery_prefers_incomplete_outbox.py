"""Two holders have all queued invoices, and a third, behind a slower link, is still receiving them when the disk is lost. `recover` takes the
outbox only from the record with the latest stamp, which is that incomplete one, so the other queued invoices vanish without a refusal."""

import time

from driver import run_main
from operator_support import (
    SlowHolderNetwork,
    destroy_directory,
    get_recovery,
    post_invoice_batches,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options):
    with SlowHolderNetwork(5, options.base_port, slow_index=3, delay=0.15) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        firm, customer = network.nodes[0], network.nodes[4]
        phrase = read_phrase(firm)
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4)])
        time.sleep(2)
        wait_for_holders(firm, 3)
        customer.stop_process()
        assert post_invoice_batches(network, 4, options.invoice_count) == {"queued": options.invoice_count}
        time.sleep(2)
        if options.control:
            wait_for_holders(firm, 3)
        holders = {holder["peer_name"]: holder["current"] for holder in get_recovery(firm)["holders"]}
        print("current holders 2 s after the last answer:", holders)
        assert holders["f1"] and holders["f2"]

        destroy_directory(firm)
        customer.start_process()
        recover_node(firm, phrase, network.nodes[1])
        assert wait_until_running(firm) and network.wait_until_synced(60)
        time.sleep(5)
        print("recovery:", run_cli(firm, "recovery").stdout, "attention:", firm.list_items("/v1/attention"))
        counts = [
            len(node.list_items(path))
            for node, path in [(customer, "/v1/invoices"), (firm, "/v1/outbox"), (firm, "/v1/refusals")]
        ]
        print("saved, queued and refused:", counts)
        return report_result("invoices that are saved, queued or listed as refused", options.invoice_count, sum(counts))


run_main(run_scenario, control=0, invoice_count=10000)
