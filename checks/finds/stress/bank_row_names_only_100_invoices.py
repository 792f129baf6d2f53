"""One bank transfer names 120 invoices. Both firms' bank imports silently keep the first 100 names, so the customer's payment run
pays the other 20 again (M11), and the supplier books their money to older, unpaid invoices (M4)."""

from driver import Network, run_main, wait_until
from stress_support import build_invoices, get_day, post_documents


def build_camt(indicator, party_tag, party_name, numbers, day):
    references = "".join(
        f'<Strd><RfrdDocInf><Nb>{number}</Nb></RfrdDocInf><RfrdDocAmt><RmtdAmt Ccy="EUR">100.00</RmtdAmt></RfrdDocAmt></Strd>'
        for number in numbers
    )
    return f"""<?xml version="1.0" encoding="UTF-8"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.02"><BkToCstmrStmt>
<GrpHdr><MsgId>1</MsgId><CreDtTm>{day}T23:00:00</CreDtTm></GrpHdr><Stmt><Id>1</Id><Acct><Id><IBAN>DE89370400440532013000</IBAN></Id></Acct>
<Ntry><Amt Ccy="EUR">{100 * len(numbers)}.00</Amt><CdtDbtInd>{indicator}</CdtDbtInd><Sts>BOOK</Sts><BookgDt><Dt>{day}</Dt></BookgDt><ValDt><Dt>{day}</Dt></ValDt>
<NtryDtls><TxDtls><RltdPties><{party_tag}><Nm>{party_name}</Nm></{party_tag}></RltdPties><RmtInf>{references}</RmtInf></TxDtls></NtryDtls></Ntry>
</Stmt></BkToCstmrStmt></Document>""".encode()


def send_checked(node, method, path, body=None):
    status, response = node.send_request(method, path, body)
    assert status in (200, 201), f"{method} {path}: expected 200 or 201, got {status} {response}"
    return response


def run_scenario(options):
    paid_count = 100 if options.control else 120
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = network.nodes
        send_checked(supplier, "PUT", "/v1/source", {"source": "bank", "from": get_day(-1)})
        for node, iban in [(supplier, "DE89370400440532013000"), (customer, "DE02120300000000202051")]:
            result = node.run_command("bank-details", "--iban", iban)
            assert result.returncode == 0, result.stderr
        assert network.wait_until_synced(10)
        assert wait_until(
            lambda: customer.run_command("approve-account", supplier.name, "--yes").returncode == 0, 10, 1
        ), "approve-account failed"
        unpaid, paid = (
            build_invoices("OLD", 20, "100.00", due_date=get_day(-5)),
            build_invoices("INV", paid_count, "100.00", due_date=get_day(-1)),
        )
        assert post_documents(network, 0, 1, unpaid + paid) == {"saved": 20 + paid_count}
        paid_numbers = [invoice["number"] for invoice in paid]

        report = send_checked(
            customer,
            "POST",
            "/v1/bank-statements",
            build_camt("DBIT", "Cdtr", supplier.name, paid_numbers, get_day(-1)),
        )
        print(
            "debit:",
            report["items"][0]["effect"],
            len(report["items"][0]["invoices"]),
            "invoices, warnings",
            report["warnings"],
        )
        run = send_checked(customer, "POST", "/v1/payment-runs", {"due_by": get_day()})
        run_numbers = [
            bill["number"] for item in run["suppliers"] for bill in item["bills"] if bill["amount"] != "0.00"
        ]
        paid_again = [number for number in run_numbers if number in paid_numbers]
        if run["run"]:
            send_checked(customer, "POST", f"/v1/payment-runs/{run['run']['id']}/cancel", {})

        report = send_checked(
            supplier,
            "POST",
            f"/v1/bank-statements?posted_through={get_day(-1)}",
            build_camt("CRDT", "Dbtr", customer.name, paid_numbers, get_day(-1)),
        )
        print(
            "credit:",
            report["items"][0]["effect"],
            len(report["items"][0]["invoices"]),
            "invoices, warnings",
            report["warnings"],
        )
        assert network.wait_until_synced(10)
        open_numbers = sorted(
            item["number"] for item in supplier.list_items("/v1/invoices") if item["remainder"] != "0.00"
        )
        still_open = [number for number in open_numbers if number in paid_numbers]
        print(
            f"expected: after a transfer that names INV-1 to INV-{paid_count}, the run pays only OLD-1 to OLD-20, and only those stay open"
        )
        print(f"got: the run pays {run_numbers}\n     open after the booking: {open_numbers}")
        return bool(paid_again or still_open)


run_main(run_scenario, control=0)
