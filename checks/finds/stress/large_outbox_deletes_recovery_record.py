# Not in CI: it takes minutes or gigabytes
"""Queued invoices for offline customers make the recovery record larger than half of a holder's 96 MiB. All three holders then refuse
the next snapshot, and the node tells each to delete its complete record, with no warning. A lost disk then loses every decision and
queued invoice, and the node does not resume (O1, O2, O3)."""

import time

from driver import Network, log_message, run_main, wait_until
from stress_support import build_invoices, post_documents, recover_lost_directory


def run_scenario(options):
    offline_count = 4 if options.control else 8
    with Network(4 + offline_count, options.base_port) as network:
        network.create_nodes()
        firm, holders, offline_indexes = network.nodes[0], network.nodes[1:4], range(4, 4 + offline_count)
        network.open_trustlines([(0, index) for index in (1, 2, 3)])
        assert wait_until(
            lambda: sum(holder["current"] for holder in firm.get_json("/v1/recovery")["holders"]) == 3, 20
        )
        network.open_trustlines([(0, index) for index in offline_indexes])
        for index in offline_indexes:
            network.nodes[index].stop_process()
        assert firm.send_request(
            "PUT", f"/v1/trustlines/{network.trustline_ids[0, 4]}/account-code", {"account_code": "C-4"}
        )[0] in (200, 204)
        phrase = firm.send_request("POST", "/v1/recovery/phrase")[1]["recovery_phrase"]

        def log_record(label):
            recovery = firm.send_request("POST", "/v1/recovery/store", timeout=90)[1]
            held_mib = [holder.get_json("/v1/recovery")["held_bytes"] >> 20 for holder in holders]
            log_message(f"{label}: {len(recovery['holders'])} holders, which store {held_mib} MiB")

        for index in offline_indexes:
            assert post_documents(network, 0, index, build_invoices(f"INV-2027-{index}", 100000)) == {"queued": 100000}
            log_record(f"100,000 invoices queued for {network.nodes[index].name}")
        firm.stop_process()
        firm.start_process()
        assert wait_until(lambda: firm.get_status()["synced_count"] == 3, 60)
        time.sleep(2)
        log_record("after a restart")
        time.sleep(10)
        log_record("10 s later")
        log_message("attention kinds:", {item["kind"] for item in firm.list_items("/v1/attention")})

        recover_lost_directory(firm, phrase, holders[0])

        def get_result():
            trustlines = firm.list_items("/v1/trustlines")
            return {
                "state": firm.get_json("/v1/recovery")["state"],
                "trustline_count": len(trustlines),
                "queued_count": firm.get_status()["pending_count"],
                "account_codes": [item["account_code"] for item in trustlines if item["account_code"]],
            }

        expected = {
            "state": "running",
            "trustline_count": 3 + offline_count,
            "queued_count": 100000 * offline_count,
            "account_codes": ["C-4"],
        }
        is_recovered = wait_until(lambda: get_result() == expected, 60, 2)
        print(f"expected: {expected}\ngot:      {get_result()}")
        return not is_recovered


run_main(run_scenario, control=0)
