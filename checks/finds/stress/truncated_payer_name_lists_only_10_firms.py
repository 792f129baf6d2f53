"""A bank truncates the payer's name, which then fits 12 branches of a chain. The credit is listed for only 10 of them. If another branch
has paid, its debt stays clearable and is set off a second time (M7)."""

import time

from driver import Network, run_main
from stress_support import get_day


def run_scenario(options):
    branch_count = 10 if options.control else 12
    with Network(1, options.base_port) as network:
        network.nodes += [
            network.add_node(f"Sonnenschein Backwaren Filiale {index:02}") for index in range(1, branch_count + 1)
        ]
        network.create_nodes()
        network.open_trustlines([(0, index) for index in range(1, branch_count + 1)])
        supplier, payer_index = network.nodes[0], branch_count
        status, body = supplier.send_request("PUT", "/v1/source", {"source": "bank", "from": get_day(-6)})
        assert status in (200, 201), body
        for index in range(1, branch_count + 1):
            assert (
                network.post_document(
                    0, index, "invoice", f"INV-{index}", 50000, issue_date=get_day(-6), due_date=get_day(30)
                )[0]
                == 201
            )
        # The last branch has paid its invoice.
        statement = f"booking_date,counterparty,reference,amount,currency\n{get_day(-6)},SONNENSCHEIN BACKWAREN FILI,Weekly deliveries,500.00,EUR\n"
        status, report = supplier.send_request(
            "POST", f"/v1/bank-statements?posted_through={get_day(-1)}", statement.encode()
        )
        assert status == 200, report
        print("listed for:", [item["peer_name"][-2:] for item in report["items"]], "warnings:", report["warnings"])
        assert network.wait_until_synced(10)
        assert network.post_document(payer_index, 0, "invoice", "BACK-1", 50000)[0] == 201
        time.sleep(3)
        account = network.get_trustline(0, payer_index)["receivables"]
        print(f"expected: the credit is pending for branch {payer_index} too, and nothing of its invoice is set off")
        print(f"got: pending_credit {account['pending_credit']}, set_off {account['set_off']}")
        return account["set_off"] != "0.00"


run_main(run_scenario, control=0)
