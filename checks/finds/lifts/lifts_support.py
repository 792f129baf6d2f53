"""Helpers that the scripts about lifts share."""

import datetime
import itertools
import time

import driver
from driver import (
    advance_clocks,
    format_amount,
    install_preload,
    log_message,
    map_parallel,
    wait_for_initiator,
    wait_until,
)

AMOUNT = 100000
ELAPSED_SECONDS, WALL_CLOCK_ERROR_SECONDS = 0, 2


def install_clocks(network):
    """Preload the driver's library. node.control[ELAPSED_SECONDS] moves both clocks, and node.control[WALL_CLOCK_ERROR_SECONDS] only the wall clock."""
    source = driver.PRELOAD_SOURCE.replace("control && control->is_disk_full &&", "0 &&")
    driver.PRELOAD_SOURCE = source.replace(
        "    return result;\n}",
        "    if (id == CLOCK_REALTIME) value->tv_sec += control->is_disk_full;\n    return result;\n}",
        1,
    )
    install_preload(network)


def set_time_of_day(network, seconds):
    """Advance all clocks to the next time at which seconds have passed since 00:00 UTC."""
    step = (seconds - int(time.time()) - network.nodes[0].control[ELAPSED_SECONDS]) % 86400
    for node in network.owned_nodes:
        node.control[ELAPSED_SECONDS] += step
    for node in network.get_online_nodes():
        node.send_request("GET", "/health")


def list_ring_pairs(firm_count):
    """Return (creditor, debtor) for each edge of a loop. A lift travels in this order."""
    return [(index, (index + 1) % firm_count) for index in range(firm_count)]


def get_path(network, index, peer):
    return f"/v1/trustlines/{network.trustline_ids[index, peer]}"


def expect_state(answer, state="saved"):
    """Fail with a setup error unless answer, which is (status, body), has state."""
    assert answer[1].get("state") == state, f"expected the state {state}, got {answer}"
    return answer[1]


def set_limits(network, index, peer, **cents):
    return network.nodes[index].send_request(
        "PUT",
        get_path(network, index, peer) + "/limits",
        {field: format_amount(value) for field, value in cents.items()},
    )


def set_terms(network, index, peer, **terms):
    return network.nodes[index].send_request("PUT", get_path(network, index, peer) + "/set-off", terms)


def open_one_way_trustlines(network, pairs, limit=500000):
    """Open a trustline for each (creditor, debtor), on which only the debtor may owe."""
    network.open_trustlines(pairs, limit)
    map_parallel(lambda pair: expect_state(set_limits(network, *pair, accepted_limit=0)), pairs)


def post_invoices(network, pairs, number="A-1", cents=AMOUNT):
    map_parallel(lambda pair: expect_state(network.post_document(*pair, "invoice", number, cents)), pairs)


def wait_for_balances(network, pairs, balance="0.00", timeout=150):
    def has_balances():
        views = [network.get_trustline(*pair) for first, second in pairs for pair in ((first, second), (second, first))]
        return all(view["balance"].lstrip("-") == balance and view["reserved"] == "0.00" for view in views)

    assert wait_until(has_balances, timeout, 0.2), f"the balances of {pairs} are not {balance} after {timeout} s"


def get_invoices(network, index, peer):
    return {
        item["number"]: item
        for item in network.nodes[index].list_items(f"/v1/invoices?trustline_id={network.trustline_ids[index, peer]}")
    }


def summarize_trustline(network, index, peer):
    view = network.get_trustline(index, peer)
    return {field: view[field] for field in ("balance", "provisional", "reserved", "unlocked", "synced")}


def summarize_invoices(network, index, peer):
    return {
        number: {field: item[field] for field in ("status", "remainder", "held_amount", "provisional")}
        for number, item in get_invoices(network, index, peer).items()
    }


def list_kinds(network, index, peer):
    return [
        entry.get("outcome") or entry.get("direction") or entry["kind"]
        for entry in network.list_entries(index, peer)
        if entry["kind"] not in ("open", "limit")
    ]


def list_attention_kinds(node):
    return sorted({item["kind"] for item in node.list_items("/v1/attention")})


def is_sequencer(network, index, peer):
    return network.nodes[index].key < network.nodes[peer].key


def wait_for_reservation(network, index, peer, timeout=10):
    assert wait_until(lambda: network.get_trustline(index, peer)["reserved"] != "0.00", timeout, 0.005), (
        f"f{index} shows no reservation with f{peer} after {timeout} s"
    )


def cut_link(network, first, second):
    network.blocked_directions |= {(first, second), (second, first)}


def heal_link(network, first, second):
    """Drop what the link has buffered, and let it carry new connections."""
    network.reset_link(first, second)
    time.sleep(0.2)
    network.blocked_directions -= {(first, second), (second, first)}


def run_cli(node, *arguments):
    """Run a command at node, print its answer, and return (exit status, text)."""
    result = node.run_command(*arguments)
    text = (result.stdout + result.stderr).strip()
    log_message(f"{node.name}$ sinbrook {' '.join(arguments)} -> {result.returncode}: {' '.join(text.split())[:330]}")
    return result.returncode, text


def pass_idle_time(network, seconds):
    """Advance all clocks by seconds, in steps of 60 s. No node takes such a step for a sleep, so heartbeats keep idle connections open."""
    delay, network.delay = network.delay, 0
    for _ in range(seconds // 60):
        advance_clocks(network, 60), time.sleep(0.015)
    network.delay = delay


def lock_middle_edge(network):
    """On a loop of 5 firms, cut both ends of the edge between positions 2 and 3 off from a lift that then commits. Return the firms by position."""
    initiator = wait_for_initiator(network, range(5))
    loop = [(initiator + position) % 5 for position in range(5)]
    wait_for_reservation(network, loop[4], loop[3])
    cut_link(network, loop[1], loop[2]), cut_link(network, loop[3], loop[4])
    has_committed = lambda: all(
        network.nodes[loop[position]].get_status()["statistics"]["committed_lift_count"] for position in (0, 1, 4)
    )
    assert wait_until(has_committed, 5), "the lift did not commit within 5 s"
    return loop


def create_restorable_loop(network, limit=500000):
    """Cancel the triangle 0, 1, 2 provisionally. Return the edges whose invoices then close a longer loop over the edge (0, 1), so that
    the next lift restores the edges (1, 2) and (2, 0)."""
    triangle = list_ring_pairs(3)
    path = [1, *range(3, len(network.nodes)), 0]
    detour = list(itertools.pairwise(path))
    open_one_way_trustlines(network, triangle + detour, limit)
    post_invoices(network, triangle), wait_for_balances(network, triangle)
    return detour


def pass_days(network, day_count):
    """Advance all clocks by day_count days, in steps of 12 hours. After each, the nodes reconnect and run for 3 minutes, so that lifts age."""
    count_connections = lambda: sum(
        view["connected"] for node in network.get_online_nodes() for view in node.list_items("/v1/trustlines")
    )
    connection_count = count_connections()
    for _ in range(2 * day_count):
        advance_clocks(network, 43200 - 180), time.sleep(0.3)
        assert wait_until(lambda: count_connections() >= connection_count, 60), (
            "the nodes did not reconnect within 60 s"
        )
        time.sleep(0.3), pass_idle_time(network, 180), time.sleep(0.2)


def wait_for_commit(network, indexes):
    has_committed = lambda: all(
        network.nodes[index].get_status()["statistics"]["committed_lift_count"] for index in indexes
    )
    assert wait_until(has_committed, 8, 0.02), f"the firms {indexes} did not commit within 8 s"


def list_split_amounts(nodes):
    return {
        node.name: amounts
        for node in nodes
        if (amounts := [item["net_change"] for item in node.list_items("/v1/splits")])
    }


def wait_for_restore(network):
    """Return the peer of firm 2 with which it first reserves a restore."""
    list_restores = lambda: [item for item in network.nodes[2].list_items("/v1/reservations") if item["is_restore"]]
    assert wait_until(list_restores, 150, 0.005), "no restore was reserved within 150 s"
    return int(list_restores()[0]["peer_name"][1:])


def import_invoice(network, supplier, customer, due_day_count):
    """Import and attest an invoice A-1 of 1,000.00 that is 22 days old, and is due in due_day_count days."""
    node = network.nodes[supplier]
    today = datetime.datetime.fromtimestamp(time.time() + node.control[ELAPSED_SECONDS], datetime.UTC).date()
    with open(node.directory + ".csv", "w") as file:
        file.write(
            f"customer,number,issue_date,due_date,amount\nf{customer},A-1,{today - datetime.timedelta(22)},{today + datetime.timedelta(due_day_count)},1000.00\n"
        )
    for arguments in (
        ("import", node.directory + ".csv", "--yes"),
        ("posted-through", str(today - datetime.timedelta(1))),
    ):
        result = node.run_command(*arguments)
        assert result.returncode == 0, f"{arguments[0]} failed: {result.stderr}"
