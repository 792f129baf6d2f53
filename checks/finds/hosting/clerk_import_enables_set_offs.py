"""An import has switched set-offs off with a customer whose invoice has a note. The owner also stops set-offs with that customer, and is
answered `saved`. A clerk's later import with collected_customers=none switches them on, and the two firms' debts are set off for good."""

import datetime
import time

from driver import Network, run_main
from hosting_support import connect_firms, get_node_client


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        owner, customer = map(get_node_client, network.nodes)
        trustline_id = connect_firms(owner, customer)
        path, clerk = f"/v1/trustlines/{trustline_id}", owner.add_token_login("clerk", "clerk")
        today = datetime.datetime.now(datetime.UTC).date()
        header = "customer,number,issue date,amount,note\n"
        # In the control the first invoice has no note, so only the owner has switched set-offs off.
        note = "" if options.control else "Thank you for your order"
        clerk.require_json("POST", "/v1/imports", f"{header}f1,A-1,{today},100.00,{note}\n".encode())
        receipt = owner.require_json("PUT", f"{path}/set-off", {"enabled": False})
        print("the owner stops set-offs:", receipt)
        assert receipt["state"] == "saved" and clerk.send_request("PUT", f"{path}/set-off", {"enabled": True})[0] == 403
        for client, number, amount in [(owner, "A-2", "9000"), (customer, "B-1", "7000")]:
            assert (
                client.require_json(
                    "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": number, "amount": amount}
                )["state"]
                == "saved"
            )
        time.sleep(2)
        assert owner.get_json(path)["payable"] == "7000.00"
        status, _ = clerk.send_request(
            "POST", "/v1/imports?collected_customers=none", f"{header}f1,A-3,{today},50.00,\n".encode()
        )
        time.sleep(3)
        trustline = owner.get_json(path)
        print("expected: set-offs enabled False, payable 7000.00, set off 0.00")
        print(
            f"got: import HTTP {status}, set-offs enabled {trustline['own']['set_off']['enabled']}, payable {trustline['payable']}, set off {trustline['payables']['set_off']}"
        )
        return trustline["own"]["set_off"]["enabled"] or trustline["payable"] != "7000.00"


run_main(run_scenario, control=0)
