# Not in CI: it takes minutes or gigabytes
"""A supplier types 3,300 payments of a customer that has reported its debits, which uses up the day's quota of scanned rows. An import that
shows another invoice as paid then answers `held` and "kept out of set-offs", but drops its cap, so the paid invoice is set off (I1, I9)."""

import time

from driver import Network, run_main
from stress_support import build_invoices, get_day, post_documents


def run_scenario(options):
    payment_count = 2000 if options.control else 3300
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = network.nodes
        invoices = build_invoices("INV", payment_count, "1.00")
        assert post_documents(network, 0, 1, invoices) == {"saved": payment_count}
        assert network.post_document(0, 1, "invoice", "LARGE-1", 5000000, issue_date=get_day())[0] == 201
        rows = [f"{get_day()},{supplier.name},Invoice {invoice['number']},-1.00,EUR\n" for invoice in invoices]
        status, body = customer.send_request(
            "POST",
            "/v1/bank-statements",
            ("booking_date,counterparty,reference,amount,currency\n" + "".join(rows)).encode(),
            120,
        )
        assert status == 200 and network.wait_until_synced(60), body
        payments = [
            {"kind": "payment", "number": f"PAY-{index}", "amount": "1.00", "invoices": [invoice["number"]]}
            for index, invoice in enumerate(invoices)
        ]
        assert set(post_documents(network, 0, 1, payments)) <= {"saved", "queued"} and network.wait_until_synced(120)
        assert network.get_trustline(0, 1)["balance"] == "50000.00"

        content = (
            f"counterparty,number,issue_date,total,open_amount\n{customer.name},LARGE-1,{get_day()},50000.00,0.00\n"
        )
        status, report = supplier.send_request(
            "POST", "/v1/imports?side=receivables&collected_customers=none", content.encode()
        )
        if status != 200 or report["items"][0]["state"] != "held":
            print(f"the import does not claim to hold the invoice: {status} {report}")
            return 0
        print(
            f"the import answers: {report['items'][0]['state']}, {report['items'][0]['message']!r}, warnings {report['warnings']}"
        )
        assert network.wait_until_synced(10)
        assert network.post_document(1, 0, "invoice", "BACK-1", 4000000)[0] == 201
        time.sleep(3)
        account = network.get_trustline(0, 1)["receivables"]
        print("expected: nothing of LARGE-1, which the file shows as paid, is clearable or set off")
        print(f"got: set_off {account['set_off']}, clearable {account['clearable']}")
        return account["set_off"] != "0.00"


run_main(run_scenario, control=0)
