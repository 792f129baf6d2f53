# Expected failure: bug 10907
"""A firm's node crashes during a lift that commits, and returns at once with a replaced key. Its two neighbours on the loop approve that key only
after 8 days, ten minutes apart, so both are split and one loses 1,000.00."""

import json
import re
import signal
import time
from pathlib import Path

from driver import (
    ProxiedNetwork,
    format_changes,
    get_reservation_count,
    log_message,
    map_parallel,
    run_main,
    wait_for_initiator,
    wait_until,
)
from lifts_support import (
    get_path,
    install_clocks,
    list_attention_kinds,
    list_ring_pairs,
    pass_days,
    pass_idle_time,
    post_invoices,
    wait_for_commit,
    wait_for_reservation,
)


def run_scenario(options):
    with ProxiedNetwork(7, options.base_port, 0.1) as network:
        nodes, pairs = network.nodes, list_ring_pairs(4)
        install_clocks(network), network.create_nodes()
        # Firms 4 to 6 are further partners of each firm on the loop, with no debt.
        (
            network.open_trustlines(pairs + [(index, other) for index in range(4) for other in (4, 5, 6)], 500000),
            post_invoices(network, pairs),
        )
        initiator = wait_for_initiator(network, range(4))
        upstream, firm, downstream = [(initiator + position) % 4 for position in (1, 2, 3)]
        wait_for_reservation(network, downstream, firm)
        nodes[firm].stop_process(signal.SIGKILL)
        wait_for_commit(network, (initiator, upstream, downstream))
        result = nodes[firm].run_command("replace-key", "--yes", "--json")
        assert result.returncode == 0, f"replace-key failed: {result.stderr}"
        answer = json.loads(result.stdout)
        nodes[firm].token = re.search(
            r'^api_token = "(.*)"', Path(nodes[firm].directory, "config.toml").read_text(), re.MULTILINE
        )[1]
        nodes[firm].start_process()
        approve_key = lambda index: nodes[index].send_request(
            "PUT", get_path(network, index, firm) + "/signing-key", {"signing_key": answer["signing_key"]}
        )
        time.sleep(5), map_parallel(approve_key, (4, 5, 6))
        network.delay = 0
        assert wait_until(lambda: nodes[firm].get_status()["synced_count"] >= 3, 60), (
            "the other partners did not connect within 60 s"
        )
        time.sleep(2), pass_days(network, 6 if options.control else 8)
        log_message(
            "attention:",
            {nodes[index].name: list_attention_kinds(nodes[index]) for index in (upstream, firm, downstream)},
        )
        for index in (downstream, upstream):
            approve_key(index)
            assert wait_until(lambda: network.get_trustline(index, firm)["synced"], 60), (
                "the trustline did not sync within 60 s"
            )
            time.sleep(2), pass_idle_time(network, 600), time.sleep(2)
        wait_until(lambda: not any(map(get_reservation_count, nodes)), 30)
        changes = format_changes(nodes, {node.name: 0 for node in nodes})
        print("expected: no net position changes, because only one node failed, for a few seconds (B3, X1, X2)")
        print(
            f"got: f{firm} replaced its key; changed net positions {changes}; splits",
            {node.name: [item["net_change"] for item in node.list_items("/v1/splits")] for node in nodes[:4]},
        )
        return bool(changes)


run_main(run_scenario, control=0)
