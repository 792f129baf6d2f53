"""Known (K1, limit 7 of docs/promises.md). Both firms return to directory copies from before a `saved` invoice of 900.00.
The invoice is gone from both logs."""

import signal
import time

from core_support import (
    copy_directory,
    create_nodes,
    expect_state,
    list_attention_kinds,
    list_numbers,
    replace_directory,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, Node, map_parallel, run_main


def run_scenario(options):
    with Network(4, options.base_port) as network:
        first, second = network.nodes[:2]
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3), (1, 2), (1, 3)], 500000)
        expect_state(network.post_document(0, 1, "invoice", "A-1", 10000), "saved")
        copies = []
        for node in (first, second):
            wait_for_holders(node, 2)
            node.stop_process()
            copies.append(copy_directory(node))
        map_parallel(Node.start_process, (first, second))
        assert network.wait_until_synced(90), "the trustlines did not sync within 90 s"
        time.sleep(3)
        expect_state(network.post_document(0, 1, "invoice", "A-2", 90000), "saved")
        time.sleep(options.delay_seconds)
        map_parallel(lambda node: node.stop_process(signal.SIGKILL), (first, second))
        for node, path in list(zip((first, second), copies, strict=False))[: 1 if options.control else 2]:
            replace_directory(node, path)
        map_parallel(Node.start_process, (first, second))
        assert wait_for_sync(network, 0, 1), "the trustline did not sync within 90 s"
        time.sleep(3)
        numbers = list_numbers(network, 0, 1)
        print("expected: the log has A-1 and A-2")
        print("got:", numbers, "attention", list_attention_kinds(first), list_attention_kinds(second))
        return "A-2" not in numbers


run_main(run_scenario, control=0, delay_seconds=20)
