"""`recover` takes config.toml from the one partner that it asks. If that partner was off when the owner changed the file, the firm
returns with its old settings although all holders have the new ones: it clears debt although `clearing = false`, and announces its old name."""

import time

from driver import Network, run_main, wait_until
from operator_support import (
    destroy_directory,
    edit_config,
    get_recovery,
    read_phrase,
    recover_node,
    report_result,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options):
    with Network(5, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2), (0, 3), (1, 2)])
        firm, partner = network.nodes[0], network.nodes[4]
        phrase = read_phrase(firm)
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4)])
        time.sleep(4)
        if not options.control:
            partner.stop_process()
        firm.stop_process()
        edit_config(firm, clearing="false", name='"New Name Ltd"')
        firm.start_process()
        assert wait_until(lambda: network.get_trustline(1, 0)["peer_name"] == "New Name Ltd", 30)
        for creditor, debtor in (0, 1), (1, 2), (2, 0):
            assert network.post_document(creditor, debtor, "invoice", "INV-1", 100000)[1]["state"] == "saved"
        wait_for_holders(firm, 3)
        time.sleep(15)
        read_state = lambda: {
            "clearing": firm.get_json("/v1/clearing")["enabled"],
            "name at f1": network.get_trustline(1, 0)["peer_name"],
            "owed by f1": network.get_trustline(0, 1)["balance"],
        }
        expected = read_state()
        assert expected == {"clearing": False, "name at f1": "New Name Ltd", "owed by f1": "1000.00"}, expected

        destroy_directory(firm)
        if not options.control:
            partner.start_process()
        recover_node(firm, phrase, partner)
        assert wait_until_running(firm), get_recovery(firm)
        wait_until(lambda: read_state()["owed by f1"] != "1000.00", 45)
        print("attention:", [item["kind"] for item in firm.list_items("/v1/attention")])
        return report_result("state after the recovery", expected, read_state())


run_main(run_scenario, control=0)
