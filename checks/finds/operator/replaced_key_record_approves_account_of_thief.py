"""A thief of the firm's computer changes the firm's own IBAN and approves another one for a supplier. The owner follows backup.md: `restore`,
`replace-key`, `run`, and the confirmation. The node merges the thief's record, and the next payment run pays the thief's account.
In the control, the thief changes nothing."""

import argparse
import os
import pathlib
import re

from driver import Network, run_main, wait_until
from operator_support import (
    approve_key,
    destroy_directory,
    format_day,
    read_phrase,
    report_result,
    run_cli,
    wait_for_holders,
)

OWN_IBAN, SUPPLIER_IBAN = "DE89370400440532013000", "DE02120300000000202051"
THIEF_IBANS = "DE02100500000054540402", "DE02500105170137075030"


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, supplier = network.nodes
        phrase = read_phrase(firm)
        backup_path, payment_path = (os.path.join(network.directory, name) for name in ("firm.backup", "run.xml"))
        run_cli(firm, "bank-details", "--iban", OWN_IBAN)
        run_cli(firm, "approve-account", supplier.name, "--iban", SUPPLIER_IBAN, "--yes")
        assert network.post_document(1, 0, "invoice", "INV-1", 500000)[1]["state"] == "saved"
        wait_for_holders(firm, 1)
        run_cli(firm, "backup", backup_path)

        # The thief has the computer from here on.
        if not options.control:
            run_cli(firm, "bank-details", "--iban", THIEF_IBANS[0])
            run_cli(firm, "approve-account", supplier.name, "--iban", THIEF_IBANS[1], "--yes")
        wait_for_holders(firm, 1)
        destroy_directory(firm)

        run_cli(firm, "restore", backup_path, phrase=phrase)
        run_cli(firm, "replace-key", "--yes")
        firm.start_process()
        assert wait_until(lambda: "key" in str(supplier.list_items("/v1/attention")), 30)
        approve_key(firm, [supplier])
        assert wait_until(lambda: firm.get_status()["synced_count"] == 1, 60)
        run_cli(firm, "clearing", "on")
        print("attention:", [item["kind"] for item in firm.list_items("/v1/attention")])
        run_cli(firm, "payment-run", "--due-by", format_day(60), "--output", payment_path, "--yes")
        ibans = re.findall(r"<IBAN>(\w+)</IBAN>", pathlib.Path(payment_path).read_text())
        return report_result("IBANs of the payer and the payee in the payment file", [OWN_IBAN, SUPPLIER_IBAN], ibans)


run_main(run_scenario, control=0)
