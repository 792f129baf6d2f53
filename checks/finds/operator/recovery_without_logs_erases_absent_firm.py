"""`recover --without-logs`, the remedy for a `log_conflict` on one trustline, also drops the log with a written-off customer whose node is
gone for good, and then deletes it at the holders. That firm's balance is 0.00, and the journal is written without it."""

import argparse

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        network.create_nodes()
        firm, partner, bankrupt = network.nodes
        phrase = read_phrase(firm)
        network.open_trustlines([(0, 1), (0, 2)])
        assert network.post_document(0, 2, "invoice", "INV-1", 700000)[1]["state"] == "saved"
        destroy_directory(bankrupt)
        run_cli(firm, "write-off", bankrupt.name)
        wait_for_holders(firm, 1)

        def recover_firm(*arguments: str) -> dict[str, object]:
            destroy_directory(firm)
            recover_node(firm, phrase, partner, *arguments)
            assert wait_until(
                lambda: get_recovery(firm)["state"] == "running" and network.get_trustline(0, 1)["synced"], 40
            )
            wait_for_holders(firm, 1)
            status, journal = firm.send_request("GET", "/v1/journal")
            print("attention:", [item["kind"] for item in firm.list_items("/v1/attention")])
            return {
                "balance": network.get_trustline(0, 2)["balance"],
                "journal lacks INV-1": status == 200 and b"INV-1" not in journal,
            }

        expected = {"balance": "7000.00", "journal lacks INV-1": False}
        is_lost = report_result(
            "after the first recovery", expected, recover_firm(*([] if options.control else ["--without-logs"]))
        )
        return report_result("after a further, ordinary recovery", expected, recover_firm()) or is_lost


run_main(run_scenario, control=0)
