# Not in CI: it needs release 0.4.0
"""On release 0.4.0 the owner moves an account code to another customer, and then upgrades. After a loss the firm returns from a state of 0.4.0
that precedes the move. Its holder answers, but the old customer has the code again, and an import posts the new customer's invoice to it.

`--trigger copy` starts an old copy of the directory, and `--trigger backup` restores a backup. It needs SINBROOK_OLD."""

import argparse
import os
import shutil

from driver import Network, map_parallel, run_main, wait_until
from operator_support import (
    destroy_directory,
    format_day,
    get_recovery,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    upgrade_node,
    wait_for_holders,
    wait_until_running,
    write_file,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(3, options.base_port) as network:
        firm = network.nodes[0]
        for node in network.nodes:
            node.binary = os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1), (0, 2)])
        copy_path, backup_path = firm.directory + ".copy", firm.directory + ".backup"

        def set_codes(*codes: tuple[int, str | None]) -> None:
            for index, code in codes:
                status, body = firm.send_request(
                    "PUT", f"/v1/trustlines/{network.trustline_ids[0, index]}/account-code", {"account_code": code}
                )
                assert status == 200, body

        if options.control:
            map_parallel(upgrade_node, network.nodes)
            wait_for_holders(firm, 2)
        set_codes((1, "C-17"), (2, "C-99"))
        firm.stop_process()
        run_cli(firm, "backup", backup_path)
        shutil.copytree(firm.directory, copy_path)
        firm.start_process()
        set_codes((1, None), (2, "C-17"))
        map_parallel(upgrade_node, network.nodes)
        phrase = read_phrase(firm)
        wait_for_holders(firm, 2)

        destroy_directory(firm)
        if options.trigger == "copy":
            shutil.copytree(copy_path, firm.directory)
            firm.start_process()
        else:
            restore_node(firm, phrase, backup_path)
        assert wait_until(lambda: get_recovery(firm)["recovered_until"], 30) and wait_until_running(firm), get_recovery(
            firm
        )
        text = f"counterparty,number,issue_date,due_date,total\nC-17,INV-1,{format_day(-1)},{format_day(30)},700.00\n"
        result = run_cli(firm, "import", write_file(network, "invoices.csv", text), is_checked=False)
        print(result.stdout, result.stderr)
        trustlines = [network.get_trustline(0, index) for index in (1, 2)]
        got = [(item["account_code"], item["balance"]) for item in trustlines]
        return report_result("code and balance of f1 and f2", [(None, "0.00"), ("C-17", "700.00")], got)


run_main(run_scenario, control=0, trigger="copy")
