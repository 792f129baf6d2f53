"""While a customer is offline, the owner sets its limit to zero, stops set-offs and closes the trustline. A clerk deletes these queued
changes from the outbox, so the old terms stay, although only an owner may set limits and terms."""

from driver import Network, run_main, wait_until
from hosting_support import connect_firms, get_node_client


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        owner, customer = map(get_node_client, network.nodes)
        trustline_id = connect_firms(owner, customer, "50000")
        path, clerk = f"/v1/trustlines/{trustline_id}", owner.add_token_login("clerk", "clerk")
        network.nodes[1].stop_process()
        assert wait_until(lambda: not owner.get_json(path)["synced"], 30), "the trustline is still synced"
        for method, suffix, body in [
            ("PUT", "limits", {"granted_limit": "0"}),
            ("PUT", "set-off", {"enabled": False}),
            ("POST", "close", None),
        ]:
            assert clerk.send_request(method, f"{path}/{suffix}", body)[0] == 403
            assert owner.require_json(method, f"{path}/{suffix}", body)["state"] == "queued"
        if not options.control:
            for item in clerk.list_items("/v1/outbox"):
                status, _ = clerk.send_request("DELETE", f"{path}/outbox/{item['id']}")
                print(
                    f"the clerk withdraws {item['kind']} { ({name: value for name, value in item['changes'].items() if value is not None}) }: HTTP {status}"
                )
        network.nodes[1].start_process()
        assert network.wait_until_synced(60), "the trustline did not sync within 60 s"
        status, body = clerk.send_request(
            "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "1", "amount": "40000"}
        )
        trustline = owner.get_json(path)
        print("expected: granted_limit 0.00, open False, and the clerk's invoice of 40000.00 refused")
        print(
            f"got: granted_limit {trustline['own']['granted_limit']}, open {trustline['open']}, invoice HTTP {status}, balance {trustline['balance']}"
        )
        return status < 300 or trustline["open"]


run_main(run_scenario, control=0)
