# Not in CI: it needs release 0.4.0
"""CHANGELOG.md promises plain backups until the owner of an upgraded directory has run `recovery-phrase`. Daily backups are encrypted with
that phrase at once, so after a lost disk none of them can be restored."""

import glob
import json
import os

from driver import Network, run_main, wait_until
from operator_support import destroy_directory, edit_config, get_recovery, report_result, run_cli, upgrade_node


def run_scenario(options):
    with Network(2, options.base_port) as network:
        for node in network.nodes:
            node.binary = os.environ["SINBROOK_OLD"]
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        firm, backup_directory = network.nodes[0], os.path.join(network.directory, "backups")
        os.mkdir(backup_directory)
        edit_config(firm, backup_directory=json.dumps(backup_directory))
        upgrade_node(firm)
        if options.control:
            run_cli(firm, "backup", os.path.join(backup_directory, "manual.backup"))
        list_backups = lambda: glob.glob(
            os.path.join(backup_directory, "manual.backup" if options.control else "*.backup")
        )
        if not wait_until(list_backups, 30):
            return report_result(
                "a missing daily backup is reported", True, bool(get_recovery(firm)["daily_backup"]["error"])
            )
        print(
            run_cli(firm, "recovery").stdout, "attention:", [item["kind"] for item in firm.list_items("/v1/attention")]
        )
        destroy_directory(firm)
        result = run_cli(firm, "restore", list_backups()[0], is_checked=False)
        print(result.stderr)
        return report_result("exit status of `restore` without the phrase", 0, result.returncode)


run_main(run_scenario, control=0)
