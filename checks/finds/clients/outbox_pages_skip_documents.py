"""A client pages through /v1/outbox while the documents of another trustline are saved. The cursor is an offset, so invoices that
are queued the whole time are on no page."""

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(3, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        supplier = network.nodes[0]
        for node in network.nodes[1:]:
            node.stop_process()
        for peer in (1, 2):
            items = [
                {"trustline_id": network.trustline_ids[0, peer], "number": f"{'AB'[peer - 1]}-{index}", "amount": "10"}
                for index in range(100)
            ]
            results = require_success(supplier.send_request("POST", "/v1/invoices/batch", {"items": items}))["items"]
            assert all(result["state"] == "queued" for result in results), results
        page = supplier.get_json("/v1/outbox")
        listed = [item["number"] for item in page["items"]]
        returning = 1 if listed[0].startswith("A") else 2
        if not options.control:
            network.nodes[returning].start_process()
            assert wait_until(lambda: network.get_trustline(0, returning)["pending_count"] == 0, 60), (
                "the outbox did not drain"
            )
        while page["next_cursor"]:
            status, page = supplier.send_request("GET", f"/v1/outbox?cursor={page['next_cursor']}")
            if status == 410:
                return report_result("cursor_expired", page["error"]["code"])
            log_message("next page:", len(page["items"]), "items, next_cursor", page["next_cursor"])
            listed += [item["number"] for item in page["items"]]
        queued = {item["number"] for item in supplier.list_items("/v1/outbox")}
        return report_result("0 queued invoices on no page", f"{len(queued - set(listed))} queued invoices on no page")


run_main(run_scenario, control=0)
