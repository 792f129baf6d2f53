# Not in CI: it needs release 0.4.0
"""The upgrade turns all exports of release 0.4.0 into one that ends with the last. `--set-offs-through` with the end of an earlier export
then means "no set-off", so the first complete import deducts the booked set-offs again."""

import os

from driver import BINARY, Network, advance_days, install_preload, run_main, wait_until
from operator_support import format_day, report_result, run_cli, upgrade_node, wait_until_running, write_file


def run_scenario(options):
    with Network(2, options.base_port) as network:
        install_preload(network)
        for node in network.nodes:
            node.binary = BINARY if options.control else os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm = network.nodes[0]
        network.post_document(0, 1, "invoice", "INV-1", 100000, issue_date=format_day(0))
        for day_index, cents in enumerate([40000, 10000]):
            assert network.post_document(1, 0, "invoice", f"BILL-{day_index}", cents)[1]["state"] == "saved"
            assert wait_until(lambda: len(firm.list_items("/v1/notices")) == day_index + 1, 30), (
                "the opposite invoices were not set off"
            )
            advance_days(network, 1)
            assert network.wait_until_synced(60)
            run_cli(
                firm,
                "export",
                "xero",
                "--from",
                format_day(day_index),
                "--to",
                format_day(day_index),
                "--output",
                os.path.join(network.directory, f"{day_index}.csv"),
            )
        for node in network.nodes:
            upgrade_node(node)
        assert wait_until_running(firm)
        print(
            "exports:", [(item["number"], item["from"], item["to"]) for item in firm.list_items("/v1/set-off-exports")]
        )
        run_cli(firm, "source", "books")
        # The accounting system has booked the first export (400.00), and not yet the second (100.00).
        rows = f"counterparty,number,issue_date,total,open_amount\nf1,INV-1,{format_day(0)},1000.00,600.00\n"
        result = run_cli(
            firm,
            "import",
            write_file(network, "open.csv", rows),
            "--complete",
            "--posted-through",
            format_day(1),
            "--set-offs-through",
            format_day(0),
            "--collected-customers",
            "none",
            is_checked=False,
        )
        print(f"import: exit {result.returncode}\n{result.stdout}{result.stderr}")
        assert network.wait_until_synced(30)
        return report_result("balance at the customer", "-500.00", network.get_trustline(1, 0)["balance"])


run_main(run_scenario, control=0)
