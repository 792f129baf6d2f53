"""Runs firms through the command line, with one shifted clock for the nodes and the commands."""

import csv
import datetime
import io
import json
import os
import re
import subprocess
import time

import driver


def build_iban(index):
    account = f"37040044{532013000 + index:010d}"
    return f"DE{98 - int(account + '131400') % 97:02d}{account}"


class Circle(driver.Network):
    """A network whose clock starts on the next Monday at 08:00 UTC."""

    def __init__(self, names, base_port, is_verbose=True):
        super().__init__(0, base_port)
        self.firms = {name: self.add_node(name) for name in names}
        self.nodes, self.is_verbose, self.transcript = list(self.firms.values()), is_verbose, None
        driver.install_preload(self)
        today = self.get_time().date()
        self.start_date = today + datetime.timedelta(days=7 - today.weekday())
        driver.advance_clocks(self, self.get_seconds_until(0, 8))

    def start_firms(self):
        self.create_nodes()
        for index, name in enumerate(self.firms):
            self.run(name, "bank-details", "--iban", build_iban(index), is_quiet=True)

    def get_time(self):
        return datetime.datetime.fromtimestamp(time.time() + self.nodes[0].control[0], datetime.UTC)

    def get_date(self, day):
        return str(self.start_date + datetime.timedelta(days=day))

    def get_seconds_until(self, day, hour):
        midnight = datetime.datetime.fromisoformat(self.get_date(day) + "T00:00:00+00:00")
        return int((midnight - self.get_time()).total_seconds() + hour * 3600)

    def advance_to(self, day, hour, pause=0.3):
        """Advance in steps of at most 12 hours, each followed by two steps that end the grace period."""
        while (seconds := self.get_seconds_until(day, hour)) > 0:
            step = min(seconds, 43200)
            for part in (step - 242, 121, 121) if step > 400 else (step,):
                driver.advance_clocks(self, part)
                time.sleep(pause)

    def run(self, name, *arguments, is_quiet=False, is_checked=False):
        node = self.firms[name]
        command = [node.binary, *map(str, arguments)]
        result = subprocess.run(
            command,
            capture_output=True,
            text=True,
            timeout=120,
            stdin=subprocess.DEVNULL,
            cwd=self.directory,
            env={**node.environment, "SINBROOK_DATA_DIRECTORY": node.directory},
            check=False,
        )
        result.text = (result.stdout + result.stderr).rstrip()
        line = f"[{self.get_time():%a %m-%d %H:%M}] {name}$ sinbrook {' '.join(part[:60] for part in command[1:])}  (exit {result.returncode})\n{result.text}"
        if self.transcript and "--json" not in arguments:
            print(line, file=self.transcript, flush=True)
        if self.is_verbose and not is_quiet:
            print(line, flush=True)
        assert not is_checked or result.returncode == 0, line
        return result

    def run_json(self, name, *arguments):
        return json.loads(self.run(name, *arguments, "--json", is_quiet=True, is_checked=True).stdout)

    def connect_firms(self, supplier, customer, limit):
        """Open a one-way trustline as the README shows."""
        invitation = re.search(
            r"sinbrook1:\S+",
            self.run(supplier, "invite", "--granted-limit", limit, is_quiet=True, is_checked=True).stdout,
        )[0]
        self.run(customer, "accept", invitation, "--yes", is_quiet=True, is_checked=True)

    def get_line(self, name, peer):
        return next(item for item in self.firms[name].list_items("/v1/trustlines") if item["peer_name"] == peer)

    def get_balance(self, name, peer):
        return driver.parse_amount(self.get_line(name, peer)["balance"])

    def advance_to_morning(self, day):
        self.advance_to(day, 9, 0.05)
        time.sleep(2)
        self.wait_for_connections()

    def wait_for_connections(self):
        """Wait for the running nodes to reconnect, because a step of the clock can end a connection."""
        names = {node.name for node in self.get_online_nodes()}
        is_synced = lambda: all(
            item["synced"]
            for name in names
            for item in self.firms[name].list_items("/v1/trustlines")
            if item["peer_name"] in names
        )
        assert driver.wait_until(is_synced, 60), "the running nodes did not reconnect within 60 s"

    def list_attention_items(self, *names):
        """Return the attention items other than holds and connection states."""
        items = [item for name in names for item in self.run_json(name, "attention")["items"]]
        return [item for item in items if item["kind"] not in ("held", "peer_offline", "not_caught_up")]

    def wait_for_lifts(self):
        """Give loop detection 12 s of real time, and advance the clock by about five minutes."""
        for _ in range(3):
            driver.advance_clocks(self, 100)
            time.sleep(4)

    def write_file(self, file_name, *lines):
        with open(os.path.join(self.directory, file_name), "w") as file:
            file.write("".join(line + "\n" for line in lines))
        return file_name

    def read_file(self, file_name):
        path = os.path.join(self.directory, file_name)
        if not os.path.exists(path):
            return ""
        with open(path) as file:
            return file.read()


BANK_HEADER = "Booking Date,Counterparty,Reference,Amount"
OPEN_ITEMS_HEADER = "Customer,Invoice Number,Invoice Date,Due Date,Total,Amount Due"


class Triangle(Circle):
    """Mill supplies Bakery, Bakery supplies Farm and Farm supplies Mill, on one-way trustlines with default settings."""

    def __init__(self, base_port, holder_names=()):
        """holder_names are earlier customers of Mill, which therefore hold its recovery record."""
        super().__init__(["Mill", "Bakery", "Farm", *holder_names], base_port)
        self.run_count, self.holder_names = 0, holder_names

    def start_firms(self):
        super().start_firms()
        for name in self.holder_names:
            self.connect_firms("Mill", name, 5000)
        has_holders = lambda: all(
            f"{name}: stored" in self.run("Mill", "recovery", is_quiet=True).stdout for name in self.holder_names
        )
        assert driver.wait_until(has_holders, 30, 0.3), "the holders did not store the record within 30 s"
        pairs = [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")]
        for supplier, customer in pairs:
            self.connect_firms(supplier, customer, 5000)
        for supplier, customer in pairs:
            approve = lambda: self.run(customer, "approve-account", supplier, "--yes", is_quiet=True).returncode == 0
            assert driver.wait_until(approve, 30, 0.3), f"{customer} got no bank details from {supplier} within 30 s"

    def issue_invoice(self, supplier, customer, number, amount, day):
        self.run(
            supplier,
            "invoice",
            customer,
            number,
            amount,
            "--issue-date",
            self.get_date(day),
            "--due-date",
            self.get_date(day + 30),
            is_checked=True,
        )

    def run_payments(self, name, due_day):
        """Make a payment run, and return the cents and the references in its file."""
        self.wait_for_connections()
        self.run_count += 1
        file_name = f"run-{self.run_count}.csv"
        self.run(name, "payment-run", "--due-by", self.get_date(due_day), "--output", file_name, "--yes")
        rows = list(csv.DictReader(io.StringIO(self.read_file(file_name))))
        return sum(driver.parse_amount(row["amount"]) for row in rows), [row["reference"] for row in rows]

    def restart_overnight(self, day, absent_names):
        """Stop all nodes, and start all but absent_names on the morning of day."""
        time.sleep(2)
        driver.map_parallel(driver.Node.stop_process, self.nodes)
        self.advance_to(day, 8, 0)
        driver.map_parallel(
            driver.Node.start_process, [node for name, node in self.firms.items() if name not in absent_names]
        )
        self.wait_for_connections()
        time.sleep(15)
        self.advance_to(day, 14, 1)
        time.sleep(5)

    def get_set_off_amount(self, name, peer):
        return driver.parse_amount(self.get_line(name, peer)["cleared"])

    def record_refund(self, name):
        """Resolve the only listed transfer as docs/payments.md says for a refund."""
        for item in self.run_json(name, "transfers")["items"]:
            return self.run(name, "resolve-transfer", item["id"], "returned")


def compare_amounts(description, expected_cents, actual_cents):
    """Print both amounts, and return the exit status."""
    print(f"{description}: expected {driver.format_amount(expected_cents)}, got {driver.format_amount(actual_cents)}")
    return int(expected_cents != actual_cents)
