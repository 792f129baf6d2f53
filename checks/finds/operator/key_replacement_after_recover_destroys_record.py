"""After a theft the owner runs `recover`, `replace-key` and `run`. The node still has the old key, but does not decrypt its holders' record
with it, so every setting, payment run and numbered export is lost, and the confirmation overwrites the record."""

import os
import time

from driver import Network, run_main, wait_until
from operator_support import (
    approve_key,
    destroy_directory,
    format_day,
    get_recovery,
    read_phrase,
    reload_token,
    report_result,
    run_cli,
    wait_for_holders,
)


def run_scenario(options):
    with Network(5, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        firm, absent_partner = network.nodes[0], network.nodes[4]
        phrase = read_phrase(firm)
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4)])
        network.post_document(0, 4, "invoice", "INV-1", 70000)
        network.post_document(1, 0, "invoice", "BILL-1", 50000)
        run_cli(firm, "bank-details", "--iban", "DE89370400440532013000")
        run_cli(firm, "approve-account", "f1", "--iban", "NL91ABNA0417164300", "--yes")
        run_cli(
            firm,
            "payment-run",
            "--due-by",
            format_day(5),
            "--yes",
            "--output",
            os.path.join(network.directory, "run.xml"),
        )
        run_cli(
            firm, "export", "xero", "--allow-provisional", "--output", os.path.join(network.directory, "set-offs.csv")
        )
        run_cli(firm, "block", "f4", "--note", "fraud")
        absent_partner.stop_process()
        network.nodes[3].stop_process()
        assert network.post_document(0, 3, "invoice", "INV-2", 30000)[1]["state"] == "queued"
        time.sleep(2)
        wait_for_holders(firm, 2)

        def read_state():
            trustlines = {item["peer_key"]: item for item in firm.list_items("/v1/trustlines")}
            blocked = trustlines.get(absent_partner.key, {})
            return {
                "payment runs": [item["total"] for item in firm.list_items("/v1/payment-runs")],
                "exports": len(firm.list_items("/v1/set-off-exports")),
                "own IBAN": (firm.get_json("/v1/bank-details")["bank_details"] or {}).get("iban"),
                "f4 blocked": bool(blocked.get("block")),
                "f4 owes": blocked.get("balance"),
                "INV-2 saved or queued": "INV-2"
                in [item["number"] for item in firm.list_items("/v1/outbox") + firm.list_items("/v1/invoices")],
            }

        expected = read_state()
        # A thief may have set the IBAN in a record under a replaced key (bug 12504).
        if not options.control:
            expected["own IBAN"] = None
        destroy_directory(firm)
        network.nodes[3].start_process()
        print(run_cli(firm, "recover", "--partner", network.nodes[1].address, phrase=phrase).stdout)
        reload_token(firm)
        if options.control:
            firm.start_process()
            wait_until(lambda: get_recovery(firm)["state"] == "running", 30)
            firm.stop_process()
        result = run_cli(firm, "replace-key", "--yes", is_checked=False)
        print(result.stdout.split("Recovery phrase:")[0], result.stderr)
        reload_token(firm)
        firm.start_process()
        if result.returncode == 0:
            approve_key(firm, network.nodes[1:4])
        wait_until(lambda: get_recovery(firm)["state"] == "running" and read_state() == expected, 40)
        print("recovery state:", get_recovery(firm)["state"])
        return report_result("state after the recovery", expected, read_state())


run_main(run_scenario, control=0)
