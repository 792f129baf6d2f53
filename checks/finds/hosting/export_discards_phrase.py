"""`host export` prints the only copy of the export's phrase. If its standard output is a pipe whose reader has ended, it discards the
phrase, deletes the firm with its key, and exits with 0."""

import os
import re
import subprocess
from pathlib import Path

from driver import Network, run_main
from hosting_support import Host, connect_firms


def run_scenario(options):
    with Network(0, options.base_port) as network:
        host = Host(network, "host")
        host.start_process()
        mill, bakery = host.add_firm("mill"), host.add_firm("bakery")
        trustline_id = connect_firms(mill, bakery)
        receipt = mill.require_json(
            "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "1", "amount": "1240.50"}
        )
        assert receipt["state"] == "saved", receipt
        export_path, phrase_path = (os.path.join(network.directory, name) for name in ("mill.export", "phrase.txt"))
        # The reader stores the phrase. In the trigger it fails at once, because its directory is missing.
        reader_path = phrase_path if options.control else os.path.join(network.directory, "missing", "phrase.txt")
        export = subprocess.Popen(
            host.build_command("export", "mill", export_path), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        reader = subprocess.Popen(["dd", "status=none", f"of={reader_path}"], stdin=export.stdout)
        export.stdout.close()
        error_text, exit_status = export.stderr.read(), export.wait()
        reader.wait()
        output_text = error_text + (Path(phrase_path).read_text() if os.path.exists(phrase_path) else "")
        phrase = re.search(
            r"(?:[a-z]+ ){23}[a-z]+", "\n".join(line for line in output_text.splitlines() if len(line.split()) == 24)
        )
        has_firm = "mill" in host.list_firms()
        is_imported = (
            not has_firm
            and host.run_command("import", export_path, phrase=phrase[0] if phrase else host.phrase).returncode == 0
        )
        print("expected: the host still has the firm, or the export imports with a phrase that the operator has")
        print(
            f"got: exit status {exit_status}, stderr {error_text!r}, phrase delivered {bool(phrase)}, firm kept {has_firm}, export imports {is_imported}"
        )
        return not (has_firm or is_imported)


run_main(run_scenario, control=0)
