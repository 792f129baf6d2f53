"""A batch for an offline peer has a dispute, its release and the dispute again. The last item must be refused, as it is in a
separate request, because the release ends the hold. A repeated invoice in the batch must be answered as a repeat."""

from clients_support import report_result, require_success
from driver import Network, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = network.nodes
        require_success(network.post_document(0, 1, "invoice", "1", 100_000))
        assert network.wait_until_synced(20)
        supplier.stop_process()
        assert wait_until(lambda: customer.get_status()["connected_count"] == 0, 60)
        dispute = {"kind": "dispute", "number": "D", "invoices": ["1"]}
        invoice = {"kind": "invoice", "number": "2", "amount": "5"}
        items = [dispute, {"kind": "release", "number": "D"}, dispute, invoice, invoice]
        items = [{"trustline_id": network.trustline_ids[1, 0], **item} for item in items]
        results = []
        for batch in [[item] for item in items] if options.control else [items]:
            results += require_success(customer.send_request("POST", "/v1/documents/batch", {"items": batch}))["items"]
        got = [result.get("effect") or result["error"]["code"] for result in results]
        return report_result(["new", "new", "hold_ended", "new", "repeat"], got)


run_main(run_scenario, control=0)
