"""A restored node that still waits for its holders accepts a complete export, and resolves `--set-offs-through DAY` against the exports
of its backup. When the holders return, the statement is saved and deducts the set-offs of the later export a second time."""

import os

from driver import Network, advance_days, install_preload, run_main, wait_until
from operator_support import (
    destroy_directory,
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
    with Network(2, options.base_port) as network:
        install_preload(network)
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, customer = network.nodes
        phrase = read_phrase(firm)
        get_balance = lambda: network.get_trustline(1, 0)["balance"]

        def import_open_items(open_amount, posted_through, set_offs_through):
            rows = f"counterparty,number,issue_date,due_date,total,open_amount\nf1,INV-1,{format_day(-10)},{format_day(50)},1000.00,{open_amount}\n"
            return run_cli(
                firm,
                "import",
                write_file(network, "open.csv", rows),
                "--complete",
                "--posted-through",
                posted_through,
                "--set-offs-through",
                set_offs_through,
                "--collected-customers",
                "none",
                is_checked=False,
            )

        run_cli(firm, "source", "books")
        assert import_open_items("1000.00", format_day(-1), "none").returncode == 0
        network.post_document(1, 0, "invoice", "BILL-1", 40000)
        assert wait_until(lambda: firm.list_items("/v1/notices"), 30), "the opposite invoices were not set off"
        advance_days(network, 1)
        assert wait_until_running(firm)
        backup_path = os.path.join(network.directory, "firm.backup")
        run_cli(firm, "backup", backup_path)
        run_cli(
            firm,
            "export",
            "xero",
            "--from",
            format_day(0),
            "--to",
            format_day(0),
            "--output",
            os.path.join(network.directory, "set-offs.csv"),
        )
        wait_for_holders(firm, 1)
        assert get_balance() == "-600.00"

        destroy_directory(firm)
        if not options.control:
            customer.stop_process()
        restore_node(firm, phrase, backup_path)
        if options.control:
            assert wait_until_running(firm)
        print("recovery state at the import:", get_recovery(firm)["state"])
        # The accounting system has booked the set-off of 400.00.
        result = import_open_items("600.00", format_day(0), format_day(0))
        print(f"import: exit {result.returncode}\n{result.stdout}{result.stderr}")
        if not options.control:
            customer.start_process()
        assert wait_until_running(firm) and network.wait_until_synced(30)
        print(
            "exports:",
            [item["number"] for item in firm.list_items("/v1/set-off-exports")],
            "attention:",
            [item["kind"] for item in firm.list_items("/v1/attention")],
        )
        return report_result("balance at the customer", "-600.00", get_balance())


run_main(run_scenario, control=0)
