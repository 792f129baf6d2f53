"""A customer pays by bank an invoice that a set-off has paid. If over 128 other set-offs lie between the invoice and its own
set-off, neither firm's trustline shows the amount as paid twice (M11)."""

import json
import re
import time

from driver import Network, run_main, wait_until
from stress_support import build_invoices, get_day, post_documents


def run_scenario(options):
    invoice_count = 100 if options.control else 150
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = network.nodes
        assert post_documents(network, 0, 1, build_invoices("INV", invoice_count, "100.00")) == {"saved": invoice_count}
        # Each opposite invoice is set off at once against the supplier's oldest invoice.
        for index in range(invoice_count):
            assert network.post_document(1, 0, "invoice", f"BACK-{index + 1}", 10000)[0] == 201
            assert wait_until(lambda: network.list_entries(1, 0)[-1]["kind"] == "set_off", 10, 0.005), (
                "no set_off entry within 10 s"
            )
        number = f"INV-{invoice_count}"
        statement = f"booking_date,counterparty,reference,amount,currency\n{get_day()},{supplier.name},Invoice {number},-100.00,EUR\n"
        status, body = customer.send_request("POST", "/v1/bank-statements", statement.encode())
        assert (
            status == 200 and body["items"][0]["effect"] == "own_debit" and body["items"][0]["invoices"] == [number]
        ), body
        assert network.wait_until_synced(10)
        time.sleep(1)
        if options.verbose:
            print(json.dumps(network.get_trustline(1, 0)), customer.get_json("/v1/attention"))
        amounts = [
            re.findall(r'"paid_twice\w*": "([0-9.]+)"', json.dumps(network.get_trustline(*pair)))
            for pair in [(0, 1), (1, 0)]
        ]
        print(customer.run_command("trustline", supplier.name).stdout)
        print(
            f"expected: 100.00 paid twice at both firms, after a debit for {number}, which set-off {invoice_count} has paid"
        )
        print(f"got: paid_twice fields at the supplier {amounts[0]}, at the customer {amounts[1]}")
        return not all("100.00" in values for values in amounts)


run_main(run_scenario, control=0, verbose=0)
