"""The audit list is documented to have each changing request with its numbers, amounts and limits. It drops a list of 20 invoice numbers and
a removed approval limit, and has no value at all of a request whose body is a JSON array, which the node executes."""

import json

from driver import Network, run_main
from hosting_support import connect_firms, get_node_client


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        owner, customer = map(get_node_client, network.nodes)
        trustline_id = connect_firms(owner, customer)
        clerk, limits_path = owner.add_token_login("clerk", "clerk"), f"/v1/trustlines/{trustline_id}/limits"
        numbers = [f"INV-2027-{index:05}" for index in range(2 if options.control else 20)]
        clerk.require_json(
            "POST",
            "/v1/invoices/batch",
            {"items": [{"trustline_id": trustline_id, "number": number, "amount": "900"} for number in numbers]},
        )
        owner.require_json("PUT", limits_path, {"daily_approval_limit": "100"})
        credit_note = {"kind": "credit_note", "trustline_id": trustline_id, "number": "CN-1", "amount": "1500.00"}
        requests = [
            (
                clerk,
                "POST",
                "/v1/documents",
                {"kind": "dispute", "trustline_id": trustline_id, "number": "D-1", "invoices": numbers},
                numbers[-1],
            ),
            (
                owner,
                "PUT",
                limits_path,
                {"daily_approval_limit": "200" if options.control else None},
                "daily_approval_limit",
            ),
            (
                clerk,
                "POST",
                "/v1/documents",
                credit_note if options.control else [*credit_note.values(), None, None, None],
                "1500.00",
            ),
        ]
        missing_count = 0
        for client, method, path, body, expected_text in requests:
            status, _ = client.send_request(method, path, body)
            values = owner.get_json("/v1/audit?limit=1")["items"][0]["values"]
            missing_count += status < 300 and expected_text not in json.dumps(values)
            print(f"expected: a refusal, or {expected_text} in the record; got: HTTP {status}, {values}")
        return missing_count > 0


run_main(run_scenario, control=0)
