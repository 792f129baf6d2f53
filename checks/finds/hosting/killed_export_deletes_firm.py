"""docs/hosting.md says that a killed `host export` leaves the firm stopped, and to delete its file and repeat it. A kill after the firm's
directory is renamed leaves no firm, so that procedure deletes the only copy."""

import os
import subprocess

from driver import Network, run_main
from hosting_support import Host, connect_firms


def run_scenario(options):
    with Network(0, options.base_port) as network:
        host = Host(network, "host")
        host.start_process()
        mill, bakery = host.add_firm("mill"), host.add_firm("bakery")
        trustline_id = connect_firms(mill, bakery)
        assert (
            mill.require_json(
                "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "1", "amount": "1240.50"}
            )["state"]
            == "saved"
        )
        export_path, firm_path = os.path.join(network.directory, "mill.export"), host.get_firm_path("mill")
        export = subprocess.Popen(host.build_command("export", "mill", export_path), stdout=subprocess.PIPE, text=True)
        # The control kills it one step earlier, once the file exists.
        while export.poll() is None and not (
            os.path.exists(export_path) if options.control else not os.path.exists(firm_path)
        ):
            pass
        export.kill()
        assert export.wait() == -9, f"the export ended with {export.returncode} before the kill"
        os.remove(export_path)
        result = host.run_command("export", "mill", export_path)
        print("expected: the repeated export succeeds")
        print(
            f"got: exit status {result.returncode} {result.stderr.strip()!r}, export exists {os.path.exists(export_path)}, "
            f"firms {list(host.list_firms())}, staging exists {os.path.exists(os.path.join(host.directory, 'staging'))}"
        )
        return result.returncode != 0


run_main(run_scenario, control=0)
