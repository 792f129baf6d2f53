"""Helpers that the core scripts share."""

import collections
import glob
import os
import shutil
import tempfile

from driver import Node, format_amount, install_preload, log_message, map_parallel, wait_until


def get_path(network, index, peer):
    return f"/v1/trustlines/{network.trustline_ids[index, peer]}"


def create_nodes(network, sequencer=None, follower=None):
    """Create and start the nodes. If given, node sequencer gets a lower public key than node follower."""
    map_parallel(Node.create_directory, network.nodes)
    while sequencer is not None and network.nodes[sequencer].key > network.nodes[follower].key:
        for index in (sequencer, follower):
            shutil.rmtree(network.nodes[index].directory)
            network.nodes[index].create_directory()
    map_parallel(Node.start_process, network.nodes)


def expect_state(answer, state):
    """Fail with a setup error unless answer, which is (status, body), has state."""
    assert answer[1].get("state") == state, f"expected the state {state}, got {answer}"
    return answer[1]


def set_limits(network, index, peer, **cents):
    return network.nodes[index].send_request(
        "PUT",
        get_path(network, index, peer) + "/limits",
        {field: format_amount(value) for field, value in cents.items()},
    )


def get_remainders(network, index, peer):
    """Return the remainder of each invoice of the trustline by its number."""
    return {
        item["number"]: item["remainder"]
        for item in network.nodes[index].list_items(f"/v1/invoices?trustline_id={network.trustline_ids[index, peer]}")
    }


def list_refusals(node):
    return [(item["kind"], item["number"], item["error"]["message"]) for item in node.list_items("/v1/refusals")]


def list_numbers(network, index, peer):
    """Return the numbers of the documents in the log, in order."""
    return [entry["number"] for entry in network.list_entries(index, peer) if "number" in entry]


def list_attention_kinds(node):
    return sorted({item["kind"] for item in node.list_items("/v1/attention")})


def wait_for_holders(node, holder_count):
    is_stored = lambda: sum(holder["current"] for holder in node.get_json("/v1/recovery")["holders"]) >= holder_count
    assert wait_until(is_stored, 30), f"node {node.name} has fewer than {holder_count} current holders after 30 s"


def wait_for_disconnection(network, index, peer):
    assert wait_until(lambda: not network.get_trustline(index, peer)["connected"], 90), (
        "the trustline is still connected after 90 s"
    )


def wait_for_sync(network, index, peer, timeout=90):
    def is_synced():
        return all(
            (view := network.get_trustline(*pair))["synced"] and not view["pending_count"]
            for pair in ((index, peer), (peer, index))
        )

    return wait_until(is_synced, timeout, 0.2)


def copy_directory(node):
    """Return the path of a copy of the stopped node's data directory."""
    return shutil.copytree(node.directory, tempfile.mkdtemp(dir=os.path.dirname(node.directory)) + "/copy")


def replace_directory(node, path):
    shutil.rmtree(node.directory)
    shutil.copytree(path, node.directory)


def remove_ledger(node):
    for path in glob.glob(node.directory + "/ledger.sqlite*"):
        os.remove(path)


def run_cli(node, *arguments, expected_status=0):
    """Run a command at node, print its answer and return that. expected_status None accepts any exit status."""
    result = node.run_command(*arguments)
    text = (result.stdout + result.stderr).strip()
    log_message(
        f"{node.name}$ sinbrook {' '.join(arguments)} -> {result.returncode}: {text.splitlines()[0][:200] if text else ''}"
    )
    assert expected_status in (None, result.returncode), (
        f"expected exit status {expected_status}, got {result.returncode}: {text}"
    )
    return text


def count_node_exits(network, restart_count=3, timeout=8):
    """Return how often each node exits by itself. It is started again up to restart_count times, as a service manager would."""
    exit_counts = collections.Counter()
    for _ in range(restart_count):
        if not wait_until(lambda: not all(node.is_online() for node in network.nodes), timeout):
            break
        for node in [node for node in network.nodes if not node.is_online()]:
            log_message(
                f"{node.name} exited with {node.process.returncode}: {node.read_log().strip().splitlines()[-1][:220]}"
            )
            exit_counts[node.name] += 1
            node.spawn_process()
    return dict(exit_counts)


def install_wall_clock_error(network):
    """Preload the driver's library with an offset that moves only the wall clock. node.control[0] is that offset in seconds."""
    import driver

    driver.PRELOAD_SOURCE = driver.PRELOAD_SOURCE.replace(
        "id == CLOCK_REALTIME || id == CLOCK_BOOTTIME", "id == CLOCK_REALTIME"
    )
    install_preload(network)
