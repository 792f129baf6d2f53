"""Helpers that the scripts about recovery, backups and upgrades share."""

import collections
import datetime
import json
import os
import re
import shutil
import signal
import subprocess

from driver import BINARY, ProxiedNetwork, wait_until


def run_cli(node, *arguments, phrase=None, is_checked=True, timeout=120):
    """Run a command on the directory of node, with its environment, and return the CompletedProcess."""
    environment = dict(node.environment, **({"SINBROOK_RECOVERY_PHRASE": phrase} if phrase else {}))
    command = [node.binary, *map(str, arguments), "--data-directory", node.directory]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL, env=environment, check=False
    )
    assert not is_checked or result.returncode == 0, (
        f"{arguments} at {node.name}: exit {result.returncode}: {result.stdout} {result.stderr}"
    )
    return result


def run_json(node, *arguments):
    return json.loads(run_cli(node, *arguments, "--json").stdout)


def read_phrase(node):
    return run_json(node, "recovery-phrase")["recovery_phrase"]


def reload_token(node):
    with open(os.path.join(node.directory, "config.toml")) as file:
        node.token = re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1]


def edit_config(node, **values):
    """Set each key of config.toml to its TOML text in values."""
    path = os.path.join(node.directory, "config.toml")
    with open(path) as file:
        text = file.read()
    for key, value in values.items():
        text = f"{key} = {value}\n" + re.sub(rf"^{key} = .*\n", "", text, flags=re.MULTILINE)
    with open(path, "w") as file:
        file.write(text)


def get_recovery(node):
    return node.get_json("/v1/recovery")


def wait_for_holders(node, holder_count, timeout=60):
    """Return once holder_count holders have the current record of node, with its logs."""
    is_current = lambda: sum(holder["current"] for holder in get_recovery(node)["holders"]) >= holder_count
    assert wait_until(is_current, timeout), (
        f"{node.name} has fewer than {holder_count} current holders: {get_recovery(node)}"
    )
    run_cli(node, "recovery", "--store")


def wait_until_running(node, timeout=60):
    def is_running():
        # A node that has recovered a later config.toml restarts, which can close a connection.
        (first_code, status), (second_code, recovery) = (
            node.send_request("GET", path) for path in ("/v1/status", "/v1/recovery")
        )
        return (
            first_code == second_code == 200
            and recovery["state"] == "running"
            and status["synced_count"] == status["trustline_count"]
        )

    return wait_until(is_running, timeout)


def destroy_directory(node):
    node.stop_process(signal.SIGKILL)
    shutil.rmtree(node.directory)


def recover_node(node, phrase, partner, *options):
    result = run_cli(node, "recover", "--partner", partner.address, *options, phrase=phrase)
    reload_token(node)
    node.start_process()
    return result


def restore_node(node, phrase, backup_path):
    result = run_cli(node, "restore", backup_path, phrase=phrase)
    reload_token(node)
    node.start_process()
    return result


def write_file(network, name, text):
    path = os.path.join(network.directory, name)
    with open(path, "w") as file:
        file.write(text)
    return path


def report_result(title, expected, got):
    """Print both values, and return whether they differ."""
    print(f"{title}\n  expected: {expected}\n  got:      {got}", flush=True)
    return expected != got


def format_day(offset_days):
    return str(datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(days=offset_days))


def approve_key(firm, partners):
    """Make each of partners approve the current key of the running firm."""
    signing_key = firm.get_json("/v1/key")["signing_key"]
    for partner in partners:
        run_cli(partner, "approve-key", firm.name, signing_key)


def upgrade_node(node):
    node.stop_process()
    node.binary = BINARY
    node.start_process()


class SlowHolderNetwork(ProxiedNetwork):
    """Node 0 has no open port. It reaches the node with slow_index through a proxy with a one-way delay in seconds, and the others directly."""

    def __init__(self, firm_count, base_port, slow_index, delay):
        super().__init__(firm_count, base_port, delay)
        self.slow_index, self.nodes[0].init_options = slow_index, ["--no-listen"]
        for index, node in enumerate(self.nodes):
            if index not in (0, slow_index):
                node.init_options[3] = node.address

    def get_dial_address(self, source, target):
        return super().get_dial_address(source, target) if target == self.slow_index else self.nodes[target].address


def post_invoice_batches(network, peer, invoice_count):
    """Post invoice_count invoices of 100.00 from node 0 to the node with index peer, and count the answers by state."""
    states = collections.Counter()
    for start in range(0, invoice_count, 1000):
        items = [
            {"trustline_id": network.trustline_ids[0, peer], "number": f"INV-{index}", "amount": "100.00"}
            for index in range(start, min(start + 1000, invoice_count))
        ]
        states.update(
            item.get("state")
            for item in network.nodes[0].send_request("POST", "/v1/invoices/batch", {"items": items})[1]["items"]
        )
    return states
