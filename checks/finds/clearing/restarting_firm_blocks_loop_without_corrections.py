# Not in CI: it takes up to 12 minutes
"""Four healthy firms form a loop of 700.00, and one of them has corrections off. A fifth firm with debts of 10.00, which is not on
that loop, restarts every 20 s. The waits of the two trustlines without corrections never end together, so nothing is cancelled (B5, C8)."""

import threading
import time

from clearing_support import compute_optimum, post_invoice, wait_for_p5
from driver import Network, log_message, parse_amount, run_main

LOOP_DEBTS = {(0, 1): 100_000, (1, 2): 90_000, (2, 3): 80_000, (3, 0): 70_000}
RESTARTING_FIRM = 4
SMALL_DEBTS = {(1, RESTARTING_FIRM): 1_000, (RESTARTING_FIRM, 0): 1_000}


def run_scenario(options):
    with Network(5, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([*LOOP_DEBTS, *SMALL_DEBTS])
        for peer in (0, 2):
            path = f"/v1/trustlines/{network.trustline_ids[1, peer]}/set-off"
            status, body = network.nodes[1].send_request("PUT", path, {"corrections": bool(options.corrections)})
            assert status in (200, 201), f"PUT {path}: expected 200 or 201, got {status} {body}"
        for pair, cents in SMALL_DEBTS.items():
            post_invoice(network, *pair, cents, "small")
        time.sleep(3)
        is_finished = threading.Event()

        def restart_firm():
            restart_time = time.monotonic()
            while not options.control and not is_finished.wait(max(0, restart_time - time.monotonic())):
                restart_time += options.restart_interval
                network.nodes[RESTARTING_FIRM].stop_process()
                time.sleep(2)
                network.nodes[RESTARTING_FIRM].start_process()

        thread = threading.Thread(target=restart_firm)
        thread.start()
        try:
            for index, (pair, cents) in enumerate(LOOP_DEBTS.items()):
                time.sleep(options.restart_interval if index else 5)
                post_invoice(network, *pair, cents, "large")
            optimum = compute_optimum({**LOOP_DEBTS, **SMALL_DEBTS})

            def get_cancelled_amount():
                debts = {**LOOP_DEBTS, **SMALL_DEBTS}
                # Each balance is read at an end that does not restart.
                ends = [pair[::-1] if pair[0] == RESTARTING_FIRM else pair for pair in debts]
                return sum(debts.values()) - sum(
                    abs(parse_amount(network.get_trustline(*pair)["balance"])) for pair in ends
                )

            exit_code = wait_for_p5(get_cancelled_amount, optimum, time.monotonic())
            log_message("states:", [network.get_trustline(*pair)["clearing"]["state"] for pair in LOOP_DEBTS])
            log_message(
                "lifts started:",
                sum(node.get_status()["statistics"]["started_lift_count"] for node in network.nodes[:4]),
            )
            return exit_code
        finally:
            is_finished.set()
            thread.join()


run_main(run_scenario, control=0, corrections=0, restart_interval=20)
