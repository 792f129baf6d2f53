"""A firm changes its name and registration number by PUT /v1/profile while its side of a trustline is closed, and reopens it. The
peer keeps the old details, also for new invoices, until the firm's next restart."""

import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main, wait_until


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, path = network.nodes[0], f"/v1/trustlines/{network.trustline_ids[0, 1]}"
        if not options.control:
            require_success(firm.send_request("POST", path + "/close"))
        require_success(
            firm.send_request(
                "PUT", "/v1/profile", {"name": "New Mill Ltd", "currency": "EUR", "registration_number": "HRB 2"}
            )
        )
        assert wait_until(lambda: firm.send_request("GET", "/v1/profile")[1].get("name") == "New Mill Ltd", 30), (
            "the node did not restart"
        )
        assert network.wait_until_synced(30)
        time.sleep(3)
        require_success(firm.send_request("POST", path + "/reopen"))
        log_message("invoice:", network.post_document(0, 1, "invoice", "1", 100_000))

        def read_details():
            item = network.get_trustline(1, 0)
            return item["peer_name"], item["peer"]["registration_number"]

        wait_until(lambda: read_details()[0] == "New Mill Ltd", 30)
        return report_result(("New Mill Ltd", "HRB 2"), read_details())


run_main(run_scenario, control=0)
