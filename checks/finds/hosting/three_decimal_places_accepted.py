"""Amounts are documented to have at most two decimal places. The API and the command line save "12.500", which is twelve thousand five hundred
in much of Europe, as 12.50."""

from driver import Network, run_main
from hosting_support import connect_firms, get_node_client


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        owner, customer = map(get_node_client, network.nodes)
        trustline_id = connect_firms(owner, customer)
        amount = "12.501" if options.control else "12.500"
        status, _ = owner.send_request(
            "POST",
            "/v1/documents?ask=true",
            {"kind": "invoice", "trustline_id": trustline_id, "number": "1", "amount": amount},
        )
        exit_status = network.nodes[0].run_command("invoice", trustline_id, "2", amount).returncode
        amounts = [item["amount"] for item in customer.list_items("/v1/invoices")]
        print(f"expected: {amount} is refused twice")
        print(f"got: HTTP {status}, exit status {exit_status}, saved amounts {amounts}")
        return bool(amounts)


run_main(run_scenario, control=0)
