"""A loop cancels 1,000.00 provisionally, and a firm then returns to an older ledger while its peer is off. `finalize` answers `saved`, "nothing is
provisional". The amount returns as provisional, and a later lift restores it. In the control the ledger is intact."""

import argparse
import shutil

from driver import Network, run_main, wait_until
from lifts_support import (
    get_path,
    install_clocks,
    list_kinds,
    list_ring_pairs,
    open_one_way_trustlines,
    post_invoices,
    set_time_of_day,
    summarize_trustline,
    wait_for_balances,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(5, options.base_port) as network:
        install_clocks(network)
        set_time_of_day(network, 9 * 3600)
        network.create_nodes()
        firm, peer, triangle, detour = network.nodes[2], network.nodes[1], list_ring_pairs(3), [(1, 3), (3, 4), (4, 0)]
        open_one_way_trustlines(network, triangle + detour)
        firm.stop_process()
        old_directory = shutil.copytree(firm.directory, firm.directory + ".old")
        firm.start_process()
        assert network.wait_until_synced(60), "the trustlines are not synced after 60 s"
        post_invoices(network, triangle), wait_for_balances(network, triangle)
        peer.stop_process(), firm.stop_process()
        if not options.control:
            shutil.rmtree(firm.directory), shutil.copytree(old_directory, firm.directory)
        firm.start_process()
        # One of its two holders is off, so the owner confirms the restore.
        wait_until(lambda: firm.get_json("/v1/recovery")["state"] != "running", 10)
        assert firm.run_command("clearing", "on").returncode == 0, "clearing on failed"
        assert wait_until(
            lambda: network.get_trustline(2, 0)["synced"] and firm.get_json("/v1/recovery")["state"] == "running", 60
        ), "no catch-up within 60 s"
        answer = firm.send_request("POST", get_path(network, 2, 1) + "/finalize")
        if answer[0] in (409, 503):
            print("refused:", answer)
            return False
        peer.start_process()
        assert network.wait_until_synced(60), "the trustlines are not synced after 60 s"
        post_invoices(network, detour)
        wait_until(lambda: network.get_trustline(2, 1)["balance"] != "0.00", 15)
        print("expected: the set-off is final, so the balance stays 0.00")
        print("got: finalize", answer, "then", summarize_trustline(network, 2, 1), list_kinds(network, 2, 1))
        view = network.get_trustline(2, 1)
        return view["balance"] != "0.00" or view["provisional"] != "0.00"


run_main(run_scenario, control=0)
