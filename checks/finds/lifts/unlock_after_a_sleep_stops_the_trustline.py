# Not in CI: its trigger depends on timing
"""Known (9601). A busy sequencer sleeps for two days during a stalled lift and books the unlock entry on waking. Its follower restarts with a
clock that is years behind, and the trustline saves nothing until that clock is corrected."""

import glob
import signal
import threading
import time
from pathlib import Path

from driver import ProxiedNetwork, run_main, wait_for_initiator, wait_until
from lifts_support import (
    ELAPSED_SECONDS,
    WALL_CLOCK_ERROR_SECONDS,
    cut_link,
    get_invoices,
    heal_link,
    install_clocks,
    is_sequencer,
    list_ring_pairs,
    post_invoices,
    summarize_trustline,
)


def pause_within_a_turn(node, deadline):
    """Stop node at a moment at which its engine thread is outside a system call. A node that sleeps in epoll_wait closes its connections on waking."""
    threads = [
        path for path in glob.glob(f"/proc/{node.process.pid}/task/*") if "engine" in Path(path, "comm").read_text()
    ]
    assert threads, "the node has no engine thread"
    while time.monotonic() < deadline:
        node.set_paused(True)
        wait_until(lambda: Path(threads[0], "stat").read_text().rsplit(")", 1)[1].split()[0] == "T", 0.1, 0.0002)
        if Path(threads[0], "syscall").read_text().startswith("-1"):
            return True
        node.set_paused(False), time.sleep(0.002)
    return False


def run_trial(options, base_port):
    with ProxiedNetwork(8, base_port, 0.05) as network:
        nodes, pairs = network.nodes, list_ring_pairs(8)
        install_clocks(network)
        network.create_nodes(), network.open_trustlines(pairs), post_invoices(network, pairs)
        initiator = wait_for_initiator(network, range(8))
        start_time, loop = time.monotonic(), [(initiator + position) % 8 for position in range(8)]
        nodes[loop[7]].set_paused(True)
        edges = [position for position in range(4) if is_sequencer(network, loop[position + 1], loop[position])]
        if not edges:
            return None
        follower, sequencer, customer = loop[edges[0] : edges[0] + 3]
        # Cancel leaves after the reveal timeout of 5.8 s, and the unlock follows 2 s later. Batches of invoices keep the sequencer busy.
        time.sleep(start_time + 6.3 - time.monotonic())
        for batch_index in range(8):
            items = [
                {
                    "trustline_id": network.trustline_ids[sequencer, customer],
                    "number": f"L-{batch_index}-{index}",
                    "amount": "0.01",
                }
                for index in range(1000)
            ]
            threading.Thread(
                target=nodes[sequencer].send_request, args=("POST", "/v1/invoices/batch", {"items": items}), daemon=True
            ).start()
        if not pause_within_a_turn(nodes[sequencer], start_time + 7.6):
            return None
        cut_link(network, follower, sequencer), nodes[follower].stop_process(signal.SIGKILL)
        for node in nodes:
            node.control[ELAPSED_SECONDS] += 60 if options.control else 2 * 86400
        time.sleep(2), nodes[sequencer].set_paused(False), time.sleep(2)
        nodes[follower].control[WALL_CLOCK_ERROR_SECONDS] = -1500 * 86400
        heal_link(network, follower, sequencer), nodes[follower].start_process(), nodes[loop[7]].set_paused(False)
        network.post_document(sequencer, follower, "invoice", "B-1", 500)
        is_saved = wait_until(lambda: "B-1" in get_invoices(network, sequencer, follower), 60, 0.5)
        print("expected: the follower catches up with any clock, and an invoice is saved (X4, X5)")
        print(
            f"got: invoice saved {is_saved},",
            summarize_trustline(network, follower, sequencer),
            "violation:",
            network.get_trustline(follower, sequencer)["violation"],
            flush=True,
        )
        return not is_saved


def run_scenario(options):
    results = []
    for trial_index in range(8):
        results.append(run_trial(options, options.base_port + 100 * trial_index))
        if results[-1]:
            return True
    assert False in results, "the sequencer was never stopped within a turn"
    return False


run_main(run_scenario, control=0)
