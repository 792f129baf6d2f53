"""`host import` of an export replaces the firm's key and so its recovery phrase, but prints no phrase and the node never asks its owner to
read one. The owner's downloaded backups are encrypted with that unseen phrase, so after the host's loss neither they nor `recover` work."""

import json
import os
import re
import shutil
import signal
import subprocess

from driver import BINARY, Network, run_main, wait_until
from hosting_support import Host, connect_firms, get_node_client


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        (mill_node, partner_node), host = network.nodes, Host(network, "host")
        mill, partner = map(get_node_client, network.nodes)
        host.start_process()
        trustline_id = connect_firms(mill, partner)
        phrases = [mill.require_json("POST", "/v1/recovery/phrase")["recovery_phrase"]]
        mill_node.stop_process()
        export_path = os.path.join(network.directory, "mill.export")
        assert mill_node.run_command("backup", "--move", export_path).returncode == 0
        result = host.run_command("import", export_path, phrase=phrases[0])
        assert result.returncode == 0, result.stderr
        print(result.stdout)
        mill = host.use_setup_link("mill", re.search(r"https://\S+#\S+", result.stdout)[0])
        partner.require_json(
            "PUT",
            f"/v1/trustlines/{trustline_id}/signing-key",
            {"signing_key": mill.get_json("/v1/key")["signing_key"]},
        )
        assert wait_until(lambda: mill.get_json(f"/v1/trustlines/{trustline_id}")["synced"], 60), (
            "the trustline did not sync within 60 s"
        )
        assert (
            mill.require_json(
                "POST", "/v1/invoices", {"trustline_id": trustline_id, "number": "1", "amount": "1240.50"}
            )["state"]
            == "saved"
        )
        needs_phrase = mill.require_json("POST", "/v1/recovery/store")["needs_phrase"]
        # The owner reads the phrase if the import's output, the recovery status or the attention list mentions it.
        is_prompted = needs_phrase or "phrase" in result.stdout + result.stderr + json.dumps(
            mill.list_items("/v1/attention")
        )
        if is_prompted or options.control:
            phrases.append(mill.require_json("POST", "/v1/recovery/phrase")["recovery_phrase"])
        backup_path = os.path.join(network.directory, "mill.backup")
        with open(backup_path, "wb") as file:
            file.write(mill.require_json("POST", "/v1/backup"))

        host.stop_process(signal.SIGKILL)
        shutil.rmtree(host.directory)

        def run_with_phrase(*arguments):
            command = [BINARY, *arguments, "--data-directory", os.path.join(network.directory, arguments[0])]
            return subprocess.run(
                command,
                capture_output=True,
                text=True,
                env={**os.environ, "SINBROOK_RECOVERY_PHRASE": phrases[-1]},
                check=False,
            )

        results = [
            run_with_phrase("restore", backup_path),
            run_with_phrase("recover", "--partner", partner_node.address),
        ]
        print("expected: the owner is told of the new phrase, and gets the firm back with it")
        print(
            f"got: owner prompted {is_prompted}, restore and recover: {[(item.returncode, item.stderr.strip()[:160]) for item in results]}"
        )
        return all(item.returncode for item in results)


run_main(run_scenario, control=0)
