"""Compares the answer of every GET route before a loss with that after each documented way back.

Before each loss the firm writes a backup and a copy of its directory, and then changes each kind of state while one of its
three holders is off. `--holder lagging` starts that holder before the firm returns. `--holder late` compares the answers
while it is absent, and again after it has returned. By default both run at once.

The way `stolen_key` is `restore` and `replace-key`. Its backup lacks only what a record under a replaced key returns.
The ways `upgrade_restore` and `upgrade_copy` return to a backup or a copy that release 0.5.0 (SINBROOK_OLD) has written.
Each must be the first of `--ways`."""

import contextlib
import difflib
import glob
import json
import os
import shutil
import signal

from driver import BINARY, Network, log_message, map_parallel, run_main, wait_until
from operator_support import (
    approve_key,
    destroy_directory,
    format_day,
    read_phrase,
    run_cli,
    run_json,
    upgrade_node,
    write_file,
)

WAYS = "recover,restore,lost_ledger,old_copy,stolen_key,new_key,move"
NEW_KEY_WAYS = {"new_key", "move", "stolen_key"}
COPY_WAYS = {"old_copy", "upgrade_copy"}
IBANS = ["DE89370400440532013000", "GB29NWBK60161331926819", "NL91ABNA0417164300"]
# Only bounds a failure.
TIMEOUT_SECONDS = 120

# These describe the running process, or need a parameter of the present moment.
SKIPPED_PATHS = {"/metrics", "/v1/recovery", "/v1/cleared/signed-total"}
VOLATILE_FIELDS = {"connection", "statistics", "process_id", "idle", "since", "next_cursor", "clearing"}
COUNT_FIELDS = {"stale_trustline_count", "caught_up_count", "connected_count", "synced_count", "pending_count"}
# docs/backup.md: the audit list is only in backups, and a new key ends the passwords, tokens and unused invitations.
AUDIT_PATHS = {"/v1/audit", "/v1/trustlines/{id}/authors"}
SECRET_PATHS = {"/v1/audit", "/v1/key", "/v1/logins", "/v1/invitations"}
# The log gains an entry for a new key, and its other entries are compared through the lists of documents.
KEY_FIELDS = {"entry_count", "head_hash"}
KEY_PATHS = {"/v1/changes", "/v1/statements/counterparty", "/v1/trustlines/{id}/entries"}


def normalize_value(value, ignored_fields, ignored_id):
    """Return value without ignored_fields and the rows with ignored_id, and with the rows of each list in one order."""
    is_kept = lambda row: not ignored_id or ignored_id not in str(row)
    if isinstance(value, bytes):
        return sorted(filter(is_kept, value.decode().splitlines()))
    if isinstance(value, list):
        return [normalize_value(item, ignored_fields, ignored_id) for item in filter(is_kept, value)]
    if not isinstance(value, dict):
        return value
    result = {key: normalize_value(value[key], ignored_fields, ignored_id) for key in value.keys() - ignored_fields}
    if "items" in result:
        result["items"].sort(key=lambda item: json.dumps(item, sort_keys=True))
    return result


def list_requests(network):
    """Return the template and the URL of each GET route in the firm's OpenAPI document."""
    firm, trustline_id = network.nodes[0], network.trustline_ids[0, 1]
    values = {"limit": 1000, "allow_stale": "true", "allow_provisional": "true", "due_by": format_day(90)}
    queries = {
        "/v1/transfers": "state=all",
        "/v1/notices/export": "layout=xero",
        "/v1/statements/counterparty": f"format=csv&trustline_id={trustline_id}",
        "/v1/statements/notices": "format=csv",
        "/v1/statements/set-offs": "format=csv",
        "/v1/trustlines/{id}/authors": "number=T0-1",
    }
    requests = []
    for template, operations in firm.get_json("/v1/openapi.json")["paths"].items():
        if "get" not in operations or operations["get"].get("security") == [{}] or template in SKIPPED_PATHS:
            continue
        names = {parameter["name"] for parameter in operations["get"].get("parameters", [])}
        pairs = [f"{name}={value}" for name, value in values.items() if name in names]
        query = "&".join(pairs + queries.get(template, "").split())
        ids = (
            [run["id"] for run in firm.list_items("/v1/payment-runs")]
            if "payment-runs/" in template
            else [trustline_id]
        )
        sequence = (
            min(item["sequence"] for item in firm.list_items(f"/v1/invoices?trustline_id={trustline_id}"))
            if "{sequence}" in template
            else 0
        )
        requests += [(template, f"{template.format(id=value, sequence=sequence)}?{query}") for value in ids]
    return requests


def read_answers(network, requests, way, has_holder):
    """Return the status and the normalized body of each of requests that way must keep. With has_holder, they omit the
    trustline of the returning holder, which then saves what was queued for it."""
    has_new_key = way in NEW_KEY_WAYS
    skipped_paths = SECRET_PATHS | KEY_PATHS if has_new_key else AUDIT_PATHS
    ignored_fields = VOLATILE_FIELDS | (KEY_FIELDS if has_new_key else set()) | (COUNT_FIELDS if has_holder else set())
    answers = {}
    for template, url in requests:
        if template not in skipped_paths:
            status, body = network.nodes[0].send_request("GET", url)
            ignored_id = has_holder and template != "/v1/refusals" and network.trustline_ids[0, 3]
            # These messages say how long a peer has been away.
            further_fields = {"message"} if template == "/v1/attention" else set()
            answers[url] = [status, normalize_value(body, ignored_fields | further_fields, ignored_id)]
    return answers


def format_differences(expected, got):
    lines = []
    for url in expected:
        texts = [json.dumps(answers[url], indent=1, sort_keys=True).splitlines() for answers in (expected, got)]
        changes = [
            line for line in difflib.unified_diff(*texts, n=0, lineterm="") if line[:2] not in ("--", "++", "@@")
        ]
        lines += [f"  {url}: {' '.join(' '.join(changes).split())[:600]}"] if changes else []
    return "\n".join(lines)


def is_idle(network, synced_count):
    """Return whether the firm runs with synced_count trustlines, and has queued only the invoices of its absent customer."""
    firm = network.nodes[0]
    (first_code, status), (second_code, recovery) = (
        firm.send_request("GET", path) for path in ("/v1/status", "/v1/recovery")
    )
    if (
        (first_code, second_code) != (200, 200)
        or recovery["state"] != "running"
        or status["synced_count"] != synced_count
    ):
        return False
    return not any(item["pending_count"] for item in firm.list_items("/v1/trustlines") if item["synced"])


def wait_until_idle(network):
    synced_count = len(network.get_online_nodes()) - 1
    assert wait_until(lambda: is_idle(network, synced_count), TIMEOUT_SECONDS), network.nodes[0].get_json(
        "/v1/recovery"
    )


def store_record(network):
    wait_until_idle(network)
    holder_count = sum(node.is_online() for node in network.nodes[1:4])
    list_holders = lambda: run_json(network.nodes[0], "recovery", "--store")["holders"]
    assert wait_until(lambda: sum(holder["current"] for holder in list_holders()) == holder_count, TIMEOUT_SECONDS)


def change_state(network, index):
    """Change each kind of state of the firm. index makes the values differ from those of earlier calls."""
    firm, iban, day = network.nodes[0], IBANS[index % len(IBANS)], format_day(index - 20)
    for peer_index in 1, 4:
        peer = network.nodes[peer_index]
        run_cli(firm, "invoice", peer.name, f"T{index}-{peer_index}", 100, "--due-date", format_day(30))
        run_cli(firm, "account", peer.name, f"C{index}-{peer_index}")
    supplier = network.nodes[2]
    run_cli(supplier, "invoice", "f0", f"B{index}", 200 + index, "--due-date", format_day(1))
    run_cli(network.nodes[4], "invoice", "f0", f"B{index}", 20)
    run_cli(firm, "approve-account", supplier.name, "--iban", iban, "--yes")
    run_cli(firm, "bank-details", "--iban", iban)
    rows = f"counterparty,number,issue_date,due_date,total,note{index}\nf1,INV-{index}100,{format_day(-30)},{format_day(40)},700.00,\n"
    run_cli(
        firm,
        "import",
        write_file(network, "sales.csv", rows),
        "--confirm-layout",
        "--collected-customers",
        "none",
        "--yes",
    )
    rows = f"date,counterparty,amount,currency,text\n{day},f1,100.00,EUR,INV-{index}100\n{day},Parent,55.00,EUR,Invoice INV-{index}100\n{day},Nobody,66.00,EUR,Invoice INV-{index}777\n"
    run_cli(
        firm,
        "bank-statement",
        write_file(network, "bank.csv", rows),
        "--posted-through",
        day,
        "--yes",
        is_checked=False,
    )
    run_cli(firm, "dispute", "f1", f"D{index}", "--invoice", f"INV-{index}100", "--amount", 10)
    run_cli(firm, "exclude", "f1", f"T{index}-1")
    run_cli(
        firm,
        "payment-run",
        "--due-by",
        format_day(5),
        "--yes",
        "--output",
        os.path.join(network.directory, f"run{index}.xml"),
    )
    run_cli(firm, "default-set-off", "--delay-hours", 3 + index)
    run_cli(firm, "login", "add", f"clerk{index}", "--role", "clerk")
    run_cli(firm, "login", "add", f"revoked{index}", "--role", "owner", "--token")
    run_cli(firm, "login", "revoke", f"revoked{index - 1}", is_checked=index > 0)
    run_cli(firm, "invite", "--granted-limit", 10 + index, "--account-code", f"N{index}")
    run_cli(firm, "limit", "f4", "--granted-limit", 90000 + index)
    run_cli(firm, "write-off", "f6", *(["--undo"] if index % 2 else []))
    for number in f"Q{index}", f"W{index}":
        run_cli(firm, "invoice", "f5", number, 7)
    run_cli(firm, "withdraw", "f5", f"W{index}", "--force")
    firm.stop_process()
    with open(os.path.join(firm.directory, "config.toml")) as file:
        lines = [line for line in file if not line.startswith("postal_address")]
    with open(os.path.join(firm.directory, "config.toml"), "w") as file:
        file.writelines([f'postal_address = "{index} Mill Lane"\n', *lines])
    firm.start_process()
    assert wait_until(lambda: f"{index} Mill Lane" in json.dumps(network.get_trustline(4, 0)), TIMEOUT_SECONDS)


def change_returned_state(network, index):
    """Change the kinds of state that a record under a replaced key returns."""
    firm = network.nodes[0]
    run_cli(firm, "invoice", "f4", f"S{index}", 30)
    run_cli(firm, "account", "f4", f"S{index}")
    run_cli(firm, "write-off", "f6")
    run_cli(firm, "withdraw", "f5", f"Q{index}", "--force")
    run_cli(firm, "invoice", "f5", f"S{index}", 8)


def write_backup(firm):
    with contextlib.suppress(FileNotFoundError):
        os.remove(firm.directory + ".backup")
    run_cli(firm, "backup", firm.directory + ".backup")


def return_firm(network, way, phrase):
    """Lose the state of the stopped firm, and start it again as way says."""
    firm = network.nodes[0]
    backup_path, export_path = firm.directory + ".backup", firm.directory + ".export"
    if way == "lost_ledger":
        for path in glob.glob(os.path.join(firm.directory, "ledger.sqlite*")):
            os.remove(path)
    elif way == "new_key":
        run_cli(firm, "replace-key", "--yes")
    else:
        if way == "move":
            run_cli(firm, "backup", "--move", export_path)
        destroy_directory(firm)
        if way in COPY_WAYS:
            os.rename(firm.directory + ".copy", firm.directory)
        elif way == "recover":
            run_cli(firm, "recover", "--partner", network.nodes[4].address, phrase=phrase)
        else:
            run_cli(firm, "restore", export_path if way == "move" else backup_path, phrase=phrase)
        if way == "stolen_key":
            run_cli(firm, "replace-key", "--yes")
    firm.load_token()
    firm.start_process()
    if way in NEW_KEY_WAYS:
        approve_key(firm, network.get_online_nodes()[1:])
    if way == "stolen_key":
        is_synced = lambda: firm.get_status()["synced_count"] == len(network.get_online_nodes()) - 1
        assert wait_until(is_synced, TIMEOUT_SECONDS), firm.get_json("/v1/recovery")
        run_cli(firm, "clearing", "on")


def compare_answers(network, requests, way, expected, title):
    """Return whether the answers differ for TIMEOUT_SECONDS from those that expected has for the holder's state."""
    wait_until_idle(network)
    has_holder = network.nodes[3].is_online()
    read_differences = lambda: format_differences(
        expected[has_holder], read_answers(network, requests, way, has_holder)
    )
    has_failed = not wait_until(lambda: not read_differences(), TIMEOUT_SECONDS, 0.5)
    log_message(
        f"{title}: {len(expected[has_holder])} answers", f"differ\n{read_differences()}" if has_failed else "are equal"
    )
    return has_failed


def check_ways(network, holder_mode, ways):
    if ways[0].startswith("upgrade"):
        network.nodes[0].binary = os.environ["SINBROOK_OLD"]
    network.create_nodes()
    firm, holder = network.nodes[0], network.nodes[3]
    network.open_trustlines([(0, 1), (0, 2), (0, 3)])
    assert wait_until(lambda: len(firm.get_json("/v1/recovery")["holders"]) == 3, TIMEOUT_SECONDS)
    network.open_trustlines([(0, 4), (0, 5), (0, 6)])
    run_cli(firm, "source", "bank", "--from", format_day(-20))
    for node in network.nodes[5:]:
        node.stop_process()
    change_state(network, 0)
    has_failed = False
    for index, way in enumerate(ways, 1):
        if has_failed:
            break
        store_record(network)
        phrase = read_phrase(firm)
        write_backup(firm)
        if way in COPY_WAYS:
            firm.stop_process()
            shutil.copytree(firm.directory, firm.directory + ".copy")
            firm.start_process()
            store_record(network)
        if firm.binary != BINARY:
            upgrade_node(firm)
            store_record(network)
        holder.stop_process()
        change_state(network, index)
        if way == "stolen_key":
            store_record(network)
            write_backup(firm)
            change_returned_state(network, index)
        store_record(network)
        requests = list_requests(network)
        expected = {has_holder: read_answers(network, requests, way, has_holder) for has_holder in (False, True)}
        unanswered_urls = {url: answer for url, answer in expected[False].items() if answer[0] != 200}
        assert not unanswered_urls, unanswered_urls
        firm.stop_process(signal.SIGKILL)
        if holder_mode == "lagging":
            holder.start_process()
        return_firm(network, way, phrase)
        if holder_mode == "late":
            has_failed |= compare_answers(network, requests, way, expected, f"{way}, absent holder")
            holder.start_process()
            if way in NEW_KEY_WAYS:
                approve_key(firm, [holder])
        has_failed |= compare_answers(network, requests, way, expected, f"{way}, {holder_mode} holder")
    return has_failed


def run_scenario(options):
    with contextlib.ExitStack() as stack:
        modes = options.holder.split(",")
        networks = {
            mode: stack.enter_context(Network(7, options.base_port + 100 * index)) for index, mode in enumerate(modes)
        }
        return any(map_parallel(lambda mode: check_ways(networks[mode], mode, options.ways.split(",")), modes))


run_main(run_scenario, control=0, holder="lagging,late", ways=WAYS)
