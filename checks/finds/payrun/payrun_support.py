"""Shared set-up of the payment-run and connector scripts: named firms on a shared shifted clock, driven by the command line."""

import contextlib
import csv
import datetime
import http.server
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from decimal import Decimal

import driver

IBANS = [
    "DE89370400440532013000",
    "NL91ABNA0417164300",
    "AT611904300234573201",
    "BE68539007547034",
    "FR1420041010050500013M02606",
    "ES9121000418450200051332",
    "IT60X0542811101000000123456",
    "FI2112345600000785",
]


class Firms(driver.Network):
    """Starts one node for each of names at 09:00 UTC of the next day. Each of pairs gets a trustline and approved bank accounts."""

    def __init__(self, base_port, names, pairs, environment=None):
        super().__init__(0, base_port)
        self.nodes, self.pairs, self.file_count = [self.add_node(name) for name in names], pairs, 0
        for node in self.nodes:
            node.environment.update(environment or {})

    def __enter__(self):
        super().__enter__()
        try:
            driver.install_preload(self)
            self.offset = 86400 - int(time.time()) % 86400 + 9 * 3600
            for node in self.nodes:
                node.control[0] = self.offset
            self.create_nodes()
            self.open_trustlines(self.pairs)
            for node, iban in zip(self.nodes, IBANS, strict=False):
                self.run_command(node, "bank-details", "--iban", iban)
            for index, peer in [pair for first, second in self.pairs for pair in [(first, second), (second, first)]]:
                list_stated = lambda: [
                    item
                    for item in self.nodes[index].list_items("/v1/supplier-accounts")
                    if item["peer_name"] == self.nodes[peer].name and item["stated"]
                ]
                assert driver.wait_until(list_stated, 30), "the bank details did not arrive within 30 s"
                self.run_command(self.nodes[index], "approve-account", self.nodes[peer].name, "--yes")
        except BaseException:
            self.__exit__()
            raise
        return self

    def get_time(self):
        return time.time() + self.offset

    def get_day(self, day_offset=0):
        return datetime.datetime.fromtimestamp(self.get_time(), datetime.UTC).date() + datetime.timedelta(
            days=day_offset
        )

    def advance_clock(self, seconds):
        self.offset += seconds
        driver.advance_clocks(self, seconds)

    def advance_days(self, day_count):
        for _ in range(day_count):
            for seconds in (86400 - 242, 121, 121):
                self.advance_clock(seconds)
                time.sleep(0.15)
            self.wait_until_idle()

    def wait_until_idle(self, timeout=60):
        """Wait until each trustline between two online nodes has equal heads, no queued document and no reservation."""

        def is_idle(first, second):
            if not (self.nodes[first].is_online() and self.nodes[second].is_online()):
                return True
            ends = [self.get_trustline(first, second), self.get_trustline(second, first)]
            return ends[0]["head_hash"] == ends[1]["head_hash"] and all(
                end["synced"] and end["pending_count"] == 0 and end["reserved"] == "0.00" for end in ends
            )

        assert driver.wait_until(lambda: all(is_idle(*pair) for pair in self.pairs), timeout, 0.05), (
            f"the logs were not idle within {timeout} s"
        )

    def build_command(self, node, *arguments):
        return [node.binary, *map(str, arguments), "--data-directory", node.directory]

    def run_command(self, node, *arguments, is_checked=True, input_text=""):
        result = subprocess.run(
            self.build_command(node, *arguments),
            capture_output=True,
            text=True,
            timeout=200,
            input=input_text,
            env=node.environment,
            cwd=self.directory,
            check=False,
        )
        if os.environ.get("VERBOSE"):
            print(
                f"{self.get_day()} {node.name}$ sinbrook {' '.join(map(str, arguments))} -> {result.returncode}\n{result.stdout}{result.stderr}"
            )
        assert result.returncode == 0 or not is_checked, (
            f"{arguments} at {node.name} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
        return result

    def write_file(self, lines, suffix="csv"):
        self.file_count += 1
        path = os.path.join(self.directory, f"input-{self.file_count}.{suffix}")
        with open(path, "w") as file:
            file.write("".join(line + "\n" for line in lines))
        return path

    def import_open_items(self, node, rows, *options, posted_through=None, side="receivables", set_offs_through="none"):
        """Import a complete export. Each of rows is (counterparty, number, issue date, due date, open amount)."""
        path = self.write_file(
            ["counterparty,invoice number,invoice date,due date,amount due", *(",".join(map(str, row)) for row in rows)]
        )
        result = self.run_command(
            node,
            "import",
            path,
            "--complete",
            "--side",
            side,
            "--posted-through",
            posted_through or self.get_day(),
            "--set-offs-through",
            set_offs_through,
            "--yes",
            *options,
        )
        self.wait_until_idle()
        return result

    def import_bank_rows(self, node, rows, *options):
        """Each of rows is (booking date, counterparty, amount, text)."""
        lines = [
            "booking date,counterparty,amount,reference",
            *(f'{day},{name},{amount},"{text}"' for day, name, amount, text in rows),
        ]
        result = self.run_command(node, "bank-statement", self.write_file(lines), "--yes", *options, is_checked=False)
        self.wait_until_idle()
        return result

    def make_payment_run(self, node, due_by=None, *options):
        """Return the rows of the run's CSV file, and the command's result."""
        self.file_count += 1
        path = os.path.join(self.directory, f"run-{self.file_count}.csv")
        result = self.run_command(
            node, "payment-run", "--due-by", due_by or self.get_day(), "--output", path, "--yes", *options
        )
        if not os.path.exists(path):
            return [], result
        with open(path) as file:
            return list(csv.DictReader(file)), result

    def list_open_amounts(self, node, direction):
        return {
            item["number"]: Decimal(item["remainder"])
            for item in node.list_items(f"/v1/invoices?status=unpaid&direction={direction}")
        }

    def get_balance(self, index, peer):
        return Decimal(self.get_trustline(index, peer)["balance"])


def sum_transfers(rows):
    return sum((Decimal(row["amount"]) for row in rows), Decimal("0.00"))


def report_result(subject, expected, got):
    """Print both values, and return the script's exit code."""
    print(f"{subject}: expected {expected}, got {got}")
    return int(expected != got)


def add_connector_test_path():
    sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../../crates/connectors/tests"))
    sys.dont_write_bytecode = True


@contextlib.contextmanager
def run_tryton(firms, node):
    """Yield the URL and the Books of a real Tryton server on the clock of node.

    PATH must have trytond, and TRYTON_TEMPLATE must name the template.sqlite of crates/connectors/tests/create_template.py."""
    add_connector_test_path()
    import tryton

    directory, address = node.directory + " books", f"127.0.0.1:{firms.allocate_ports(1)}"
    os.mkdir(directory)
    shutil.copy(os.environ["TRYTON_TEMPLATE"], os.path.join(directory, "firm.sqlite"))
    settings = {
        "DATABASE__PATH": directory,
        "DATABASE__URI": "sqlite://",
        "WEB__LISTEN": address,
        "SESSION__MAX_AGE": "99999999",
        "SESSION__TIMEOUT": "99999999",
    }
    environment = {**node.environment, **{f"TRYTOND_{name}": value for name, value in settings.items()}}
    with open(os.path.join(directory, "log"), "w") as log_file:
        process = subprocess.Popen(["trytond", "-d", "firm"], env=environment, stderr=log_file)
    try:
        url = f"http://{address}/firm"
        yield url, tryton.open_books(url)
    finally:
        process.kill()
        process.wait()


def connect_tryton(firms, node, url, *options, collected_customers="none"):
    import tryton

    settings = f"--user connector --clearing-account CLEARING --journal SO --collected-customers {collected_customers} --posting-delay-days 1"
    return firms.run_command(node, "connector", "tryton", url, *settings.split(), *options, input_text=tryton.PASSWORD)


@contextlib.contextmanager
def run_xero(port):
    """Yield the checkout's fake of Xero on port."""
    add_connector_test_path()
    import xero

    class FixedPortXero(xero.Xero):
        def server_bind(self):
            self.server_address = ("127.0.0.1", port)
            super().server_bind()

    with FixedPortXero("127.0.0.1") as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def connect_xero(firms, node, server, *options, collected_customers="none"):
    """The node must have SINBROOK_XERO_ORIGIN set to the origin of server."""
    settings = f"--client-id CLIENT --clearing-account CLEAR --collected-customers {collected_customers} --posting-delay-days 1"
    command = firms.build_command(node, "connector", "xero", *settings.split(), *options)
    with subprocess.Popen(
        command,
        env=node.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        url = [process.stderr.readline().strip() for _ in range(3)][1]
        error = process.communicate(server.sign_in(url))[1]
    assert process.returncode == 0, error


def run_connector(firms, node):
    """Return the connector's status after one run."""
    status, body = node.send_request("POST", "/v1/connector/run", timeout=200)
    assert status == 200, f"POST /v1/connector/run at {node.name}: expected 200, got {status} {body}"
    firms.wait_until_idle()
    if os.environ.get("VERBOSE"):
        print(firms.get_day(), node.name, "connector", body)
    return body


@contextlib.contextmanager
def run_webhook(port):
    """Yield the list of the notifications that a webhook on port has received."""
    notifications = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            notifications.append(json.loads(self.rfile.read(int(self.headers["content-length"]))))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield notifications
        finally:
            server.shutdown()
