"""The export of a move is restored although the firm has run since. `restore` takes any export for the firm's last state, and makes a new
key, which cannot read the record. The node is `running` at once, saves a withdrawn invoice and loses a `queued` one, which all holders have.

`--trigger lost-disk`: the moved firm loses its disk, and the export is its only backup. The control restores a backup of the same moment.
`--trigger restart`: the old node runs once more after `backup --move`, as after a reboot. The control writes the export after that run."""

import argparse
import os

from driver import Network, Node, run_main, wait_until
from operator_support import (
    destroy_directory,
    get_recovery,
    read_phrase,
    report_result,
    restore_node,
    run_cli,
    wait_for_holders,
)


def run_scenario(options: argparse.Namespace) -> bool:
    with Network(5, options.base_port) as network:
        network.create_nodes()
        firm, holders, customer = network.nodes[0], network.nodes[1:4], network.nodes[4]
        phrase, path = read_phrase(firm), os.path.join(network.directory, "firm.export")
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        wait_for_holders(firm, 3)
        network.open_trustlines([(0, 4)])
        customer.stop_process()
        assert network.post_document(0, 4, "invoice", "WITHDRAWN", 500000)[1]["state"] == "queued"
        wait_for_holders(firm, 3)

        def write_export() -> None:
            firm.stop_process()
            run_cli(firm, "backup", "--move", path)

        def approve_shown_key(partners: list[Node]) -> None:
            signing_key = firm.get_json("/v1/key")["signing_key"]
            for partner in partners:
                wait_until(
                    lambda: run_cli(partner, "approve-key", firm.name, signing_key, is_checked=False).returncode == 0,
                    10,
                )

        write_export()
        if options.trigger == "lost-disk":
            destroy_directory(firm)
            restore_node(firm, phrase, path)
            approve_shown_key(holders)
            if options.control:
                phrase, path = read_phrase(firm), path + ".backup"
                run_cli(firm, "backup", path)
        else:
            firm.start_process()
        wait_for_holders(firm, 3)
        run_cli(firm, "withdraw", customer.name, "WITHDRAWN", "--force")
        assert network.post_document(0, 4, "invoice", "QUEUED", 70000)[1]["state"] == "queued"
        wait_for_holders(firm, 3)
        if options.trigger == "restart" and options.control:
            os.remove(path)
            write_export()

        destroy_directory(firm)
        if run_cli(firm, "restore", path, phrase=phrase, is_checked=False).returncode:
            print("`restore` refuses the outdated export")
            return False
        firm.start_process()
        approve_shown_key(holders)
        customer.start_process()
        approve_shown_key([customer])
        # The record is under a replaced key, so only the owner can end the restore. Nothing is saved before that.
        if options.trigger == "restart" and not options.control:
            assert wait_until(lambda: firm.get_status()["synced_count"] == 4, 60)
            if get_recovery(firm)["state"] == "waiting_for_owner" and not customer.list_items("/v1/invoices"):
                run_cli(firm, "clearing", "on")
        list_saved = lambda: [item["number"] for item in customer.list_items("/v1/invoices")]
        wait_until(list_saved, 20)
        print(
            "state:",
            get_recovery(firm)["state"],
            "refusals:",
            firm.list_items("/v1/refusals"),
            "synced:",
            firm.get_status()["synced_count"],
            "of 4",
            "attention:",
            [item["kind"] for item in firm.list_items("/v1/attention")],
        )
        return report_result("invoices at the customer", ["QUEUED"], list_saved())


def run_triggers(options: argparse.Namespace) -> bool:
    triggers = options.trigger.split(",")
    return any(run_scenario(argparse.Namespace(**vars(options) | {"trigger": trigger})) for trigger in triggers)


run_main(run_triggers, control=0, trigger="lost-disk,restart")
