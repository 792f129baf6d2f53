"""The owner confirms a restore while the holder is off, and exports the next day under a number that the lost run has used. When the holder
returns, the lost run's later export follows it in the list, so booked set-offs count as unbooked and are deducted again."""

import os
import time

from driver import Network, Node, advance_days, install_preload, map_parallel, run_main, wait_until
from operator_support import (
    destroy_directory,
    edit_config,
    format_day,
    get_recovery,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
    wait_until_running,
    write_file,
)


def run_scenario(options):
    with Network(3, options.base_port) as network:
        install_preload(network)
        firm, holder, _customer = network.nodes
        map_parallel(Node.create_directory, network.nodes)
        edit_config(firm, recovery_holder_count=1)
        map_parallel(Node.start_process, network.nodes)
        network.open_trustlines([(0, 1)])
        wait_for_holders(firm, 1)
        network.open_trustlines([(0, 2)])
        phrase, backup_path = read_phrase(firm), os.path.join(network.directory, "firm.backup")
        network.post_document(0, 2, "invoice", "INV-1", 100000, issue_date=format_day(0))

        def export_set_off(day_index, *flags):
            assert network.post_document(2, 0, "invoice", f"BILL-{day_index}", 10000)[1]["state"] == "saved"
            assert wait_until(lambda: len(firm.list_items("/v1/notices")) == day_index + 1, 30), (
                "the opposite invoices were not set off"
            )
            advance_days(network, 1)
            assert wait_until(lambda: network.get_trustline(0, 2)["synced"], 60)
            print(
                run_cli(
                    firm, "export", "xero", "--from", format_day(day_index), "--to", format_day(day_index), *flags
                ).stderr.strip()
            )

        run_cli(firm, "backup", backup_path)
        export_set_off(0)
        export_set_off(1)
        wait_for_holders(firm, 1)
        destroy_directory(firm)
        if not options.control:
            holder.stop_process()
        restore_node(firm, phrase, backup_path)
        if not options.control:
            run_cli(firm, "clearing", "on")
        assert wait_until(
            lambda: network.get_trustline(0, 2)["synced"] and get_recovery(firm)["state"] == "running", 60
        )
        # The first two days are booked already.
        export_set_off(2, "--earlier", "skip", "--allow-stale")
        if not options.control:
            holder.start_process()
        assert wait_until_running(firm)
        time.sleep(3)
        print("exports:", [(item["number"], item["to"]) for item in firm.list_items("/v1/set-off-exports")])
        run_cli(firm, "source", "books")
        rows = f"counterparty,number,issue_date,total,open_amount\nf2,INV-1,{format_day(0)},1000.00,700.00\n"
        result = run_cli(
            firm,
            "import",
            write_file(network, "open.csv", rows),
            "--complete",
            "--posted-through",
            format_day(2),
            "--set-offs-through",
            format_day(2),
            "--collected-customers",
            "none",
            is_checked=False,
        )
        print(f"import: exit {result.returncode}\n{result.stdout}{result.stderr}")
        return report_result("balance at the customer", "-700.00", network.get_trustline(2, 0)["balance"])


run_main(run_scenario, control=0)
