"""Fixtures of the scripts that import the files of other programs. Each runs a control input and a trigger input."""

import dataclasses
import datetime
import json
import pathlib
import re
import subprocess
from collections.abc import Callable
from xml.etree import ElementTree

import driver

INPUT_DIRECTORY = pathlib.Path(__file__).parent / "files"
# Every ISO date of an input is shifted by the distance from REFERENCE_DATE to the current UTC date.
REFERENCE_DATE = datetime.date(2027, 1, 10)
DATE_OFFSET = datetime.datetime.now(datetime.UTC).date() - REFERENCE_DATE
SUPPLIER, CUSTOMER = 0, 1
OPPOSITE_INVOICE_CENTS = 900_000
DEFAULT_ACCOUNTS = {"supplier": {"iban": "DE89370400440532013000"}, "customer": {"iban": "DE02120300000000202051"}}


def shift_dates(text):
    return re.sub(
        r"\b\d{4}-\d{2}-\d{2}(?!\d)", lambda match: str(datetime.date.fromisoformat(match[0]) + DATE_OFFSET), text
    )


def read_input(name):
    return shift_dates((INPUT_DIRECTORY / name).read_text(encoding="utf-8"))


class CurrencyNode(driver.Node):
    """A node whose `init` uses self.currency instead of the driver's EUR."""

    currency = "EUR"

    def run_command(self, *arguments):
        if arguments[0] == "init":
            arguments = [self.currency if argument == "EUR" else argument for argument in arguments]
        return super().run_command(*arguments)


class Fixture(driver.Network):
    """The supplier Stone Mill and its customer Corner Bakery. self.diagnostics collects errors and warnings."""

    def __init__(self, base_port):
        super().__init__(0, base_port)
        self.diagnostics, self.input_count = "", 0

    def start_nodes(self, currency="EUR"):
        for name in ("Stone Mill", "Corner Bakery"):
            node = CurrencyNode(self.directory, name, self.allocate_ports(2))
            node.currency = currency
            self.nodes.append(node)
            self.owned_nodes.append(node)
        self.create_nodes()
        self.open_trustlines([(SUPPLIER, CUSTOMER)])

    def copy_input(self, name):
        """Return the path of a copy with shifted dates. Its neutral file name cannot match a diagnostic_pattern."""
        self.input_count += 1
        path = pathlib.Path(self.directory, f"input-{self.input_count}{pathlib.Path(name).suffix}")
        path.write_text(read_input(name), encoding="utf-8")
        return str(path)

    def run_command(self, index, *arguments):
        result = self.nodes[index].run_command(*arguments)
        assert self.wait_until_synced(20), f"the nodes did not sync within 20 s after {arguments[0]}"
        output = result.stdout + result.stderr
        self.diagnostics += output if result.returncode else "".join(re.findall(r"(?m)^Warning.*\n", output))
        return result

    def run_setup_command(self, index, *arguments):
        result = self.nodes[index].run_command(*arguments)
        assert result.returncode == 0, (
            f"{arguments[0]}: expected exit status 0, got {result.returncode}: {result.stderr}"
        )
        assert self.wait_until_synced(20), f"the nodes did not sync within 20 s after {arguments[0]}"

    def import_einvoices(self, names):
        """Import each of names with the default source, attest yesterday, and return the last import's exit status."""
        results = [
            self.run_command(SUPPLIER, "import", self.copy_input(name), "--collected-customers", "none")
            for name in names
        ]
        self.nodes[SUPPLIER].run_command("posted-through", shift_dates("2027-01-09"))
        assert self.wait_until_synced(20), "the nodes did not sync within 20 s after posted-through"
        return results[-1].returncode

    def measure_debt(self):
        """Return the customer's debt, and the part of it that a larger opposite invoice then sets off."""
        debt = self.get_trustline(SUPPLIER, CUSTOMER)["balance"]
        status, body = self.post_document(CUSTOMER, SUPPLIER, "invoice", "OPPOSITE-1", OPPOSITE_INVOICE_CENTS)
        assert 200 <= status < 300, f"opposite invoice: expected HTTP 2xx, got {status} {body}"
        assert self.wait_until_synced(20), "the nodes did not sync within 20 s after the opposite invoice"

        def get_set_off_cents():
            invoices = self.nodes[CUSTOMER].list_items("/v1/invoices")
            invoice = next(item for item in invoices if item["number"] == "OPPOSITE-1")
            return OPPOSITE_INVOICE_CENTS - driver.parse_amount(invoice["remainder"])

        driver.wait_until(lambda: get_set_off_cents() >= driver.parse_amount(debt), 2)
        return {"debt": debt, "set_off": driver.format_amount(get_set_off_cents())}

    def create_payment_file(self, accounts):
        """Enter accounts, pay the bills of the next 5 days, and return the pain.001 root element or None."""
        for index, role in ((SUPPLIER, "supplier"), (CUSTOMER, "customer")):
            options = [text for option, value in accounts[role].items() for text in (f"--{option}", value)]
            self.run_command(index, "bank-details", *options)
        self.run_command(CUSTOMER, "approve-account", "--all-new", "--yes")
        path = pathlib.Path(self.directory, "run.xml")
        result = self.run_command(
            CUSTOMER, "payment-run", "--due-by", shift_dates("2027-01-15"), "--yes", "--output", str(path)
        )
        # A run reports the cause of an omitted bill on stdout, with exit status 0.
        self.diagnostics += result.stdout
        return ElementTree.parse(path).getroot() if path.exists() else None


def find_text(root, path, default="none"):
    return (
        default if root is None else root.findtext(".//" + "/".join("{*}" + name for name in path.split("/")), default)
    )


def run_einvoice_import(fixture, names):
    fixture.start_nodes()
    return {"exit_status": fixture.import_einvoices(names), **fixture.measure_debt()}


def run_einvoice_payment(fixture, names):
    fixture.start_nodes()
    exit_status = fixture.import_einvoices(names)
    return {
        "exit_status": exit_status,
        "paid": find_text(fixture.create_payment_file(DEFAULT_ACCOUNTS), "GrpHdr/CtrlSum", "0.00"),
    }


def run_bank_import(fixture, names, sales_name="sales.csv"):
    """Import the statements names after sales_name, which has invoices of 500.00 and 700.00."""
    fixture.start_nodes()
    fixture.run_setup_command(SUPPLIER, "source", "bank", "--from", shift_dates("2027-01-04"))
    fixture.run_setup_command(SUPPLIER, "import", fixture.copy_input(sales_name), "--collected-customers", "none")
    paths = map(fixture.copy_input, names)
    result = fixture.run_command(SUPPLIER, "bank-statement", *paths, "--posted-through", shift_dates("2027-01-08"))
    return {"exit_status": result.returncode, **fixture.measure_debt()}


def run_punctual_bank_import(fixture, names):
    """Do the same with INV-101 due when it is paid, so that the customer keeps its clearing window."""
    return run_bank_import(fixture, names, "sales-paid-when-due.csv")


def run_complete_import(fixture, names):
    """Import each of names as a complete export. The last one is attested up to 2027-01-09, and each earlier one a day before."""
    fixture.start_nodes()
    fixture.run_setup_command(SUPPLIER, "source", "books")
    for index, name in enumerate(names):
        day = shift_dates(str(REFERENCE_DATE - datetime.timedelta(days=len(names) - index)))
        options = ["--complete", "--posted-through", day, "--set-offs-through", "none", "--collected-customers", "none"]
        result = fixture.run_command(SUPPLIER, "import", fixture.copy_input(name), *options)
    return {"exit_status": result.returncode, **fixture.measure_debt()}


def run_account_payment(fixture, names):
    """Pay an invoice of 500.00 between the bank accounts in the JSON file names[0]."""
    accounts = json.loads(read_input(names[0]))
    fixture.start_nodes(accounts["currency"])
    status, body = fixture.post_document(SUPPLIER, CUSTOMER, "invoice", "INV-101", 50_000)
    assert 200 <= status < 300, f"invoice: expected HTTP 2xx, got {status} {body}"
    root = fixture.create_payment_file(accounts)
    return {
        "paid": find_text(root, "GrpHdr/CtrlSum", "0.00"),
        "account": find_text(root, "CdtrAcct/Id/IBAN", find_text(root, "CdtrAcct/Id/Othr/Id")),
        "country": find_text(root, "Cdtr/PstlAdr/Ctry"),
    }


def run_host_init(fixture, names):
    """Run `host init` with a key that the openssl arguments in the JSON file names[0] have converted."""

    def run_openssl(*arguments):
        subprocess.run(["openssl", *arguments], cwd=fixture.directory, check=True, capture_output=True, timeout=60)

    run_openssl(
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-keyout",
        "original.pem",
        "-out",
        "chain.pem",
        "-subj",
        "/CN=test",
        "-addext",
        "subjectAltName=DNS:sinbrook.localhost,DNS:*.sinbrook.localhost",
    )
    run_openssl(*json.loads(read_input(names[0])), "-in", "original.pem", "-out", "key.pem")
    command = [driver.BINARY, "host", "init"]
    for option, name in (("--host-directory", "host"), ("--certificate", "chain.pem"), ("--key", "key.pem")):
        command += [option, str(pathlib.Path(fixture.directory, name))]
    for option in ("--https-address", "--listen-address", "--first-api-address"):
        command += [option, f"127.0.0.1:{fixture.allocate_ports(1)}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, stdin=subprocess.DEVNULL, check=False)
    fixture.diagnostics += result.stderr
    return {"exit_status": result.returncode}


@dataclasses.dataclass
class Case:
    """The trigger is correct if its values equal expected, or if a diagnostic matches and no value exceeds max_amounts.

    A tuple in expected lists alternatives. A case without diagnostic_pattern accepts no refusal.
    """

    run_scenario: Callable
    control_inputs: list
    control_expected: dict
    inputs: list
    expected: dict | None
    diagnostic_pattern: str | None = None
    max_amounts: dict = dataclasses.field(default_factory=dict)

    def describe_expected(self):
        limits = "".join(f", {field} <= {amount}" for field, amount in self.max_amounts.items())
        diagnostic = self.diagnostic_pattern and f"an error or warning that matches /{self.diagnostic_pattern}/{limits}"
        return ", or ".join(filter(None, [self.expected and format_values(self.expected), diagnostic]))

    def is_correct(self, values, diagnostics):
        has_diagnostic = self.diagnostic_pattern and re.search(self.diagnostic_pattern, diagnostics, re.IGNORECASE)
        is_bounded = all(
            driver.parse_amount(values[field]) <= driver.parse_amount(amount)
            for field, amount in self.max_amounts.items()
        )
        return bool((self.expected and has_values(values, self.expected)) or (has_diagnostic and is_bounded))


def has_values(values, expected):
    return all(values[field] in (value if isinstance(value, tuple) else (value,)) for field, value in expected.items())


def format_values(values):
    return " ".join(
        f"{field}={'|'.join(value) if isinstance(value, tuple) else value}" for field, value in values.items()
    )


def build_debt(amount):
    return {"debt": amount, "set_off": amount}


INCOMPLETE_PATTERN = r"page|incomplete|gap|balance|sequence|missing|starts? after"


def run_inputs(case, names, base_port):
    with Fixture(base_port) as fixture:
        return case.run_scenario(fixture, names), fixture.diagnostics.replace(fixture.directory + "/", "")


def run_case(case, base_port):
    """Return whether the trigger input of case has a wrong result. A wrong result of its control is a setup error."""
    values, _ = run_inputs(case, case.control_inputs, base_port)
    assert has_values(values, case.control_expected), (
        f"control: expected {format_values(case.control_expected)}, got {format_values(values)}"
    )
    values, diagnostics = run_inputs(case, case.inputs, base_port)
    print(f"expected: {case.describe_expected()}\ngot:      {format_values(values)}\n{diagnostics}")
    return not case.is_correct(values, diagnostics)
