"""An ERP's queued invoice of 5,000.00 is refused. Before the ERP reads the feed, a clerk saves another invoice of 50.00 under that
number. Neither the feed nor /v1/refusals ever shows the refusal."""

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)], 100_000)
        supplier, customer = network.nodes
        cursor = supplier.get_json("/v1/changes")["next_cursor"]
        customer.stop_process()
        assert require_success(network.post_document(0, 1, "invoice", "17", 500_000))["state"] == "queued"
        customer.start_process()
        assert wait_until(lambda: supplier.list_items("/v1/refusals"), 30), "the invoice was not refused"
        log_message(
            "the clerk's invoice:", network.post_document(0, 1, "invoice", "18" if options.control else "17", 5_000)
        )
        return report_result(
            ["5000.00"], [item["amount"] for item in supplier.get_json(f"/v1/changes?cursor={cursor}")["refusals"]]
        )


run_main(run_scenario, control=0)
