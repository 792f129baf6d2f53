"""A copy of a directory serves its API before its first handshake, which takes about a second on a link with a round trip of 200 ms.
It answers an invoice with `queued`, and then stops for good, so that invoice is never saved or listed as refused."""

import shutil
import time

from clients_support import report_result, set_config_value
from driver import ProxiedNetwork, log_message, run_main, wait_until


def run_scenario(options):
    with ProxiedNetwork(2, options.base_port, 0.1) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        original, copy = network.nodes[0], network.add_node("copy")
        original.set_paused(True)
        shutil.copytree(original.directory, copy.directory)
        original.set_paused(False)
        copy.token = original.token
        set_config_value(copy, "listen_address", f'"{copy.address}"')
        set_config_value(copy, "api_address", f'"127.0.0.1:{copy.port + 1}"')
        copy.spawn_process()
        target, status = original if options.control else copy, 0
        while status == 0 and target.is_online():
            status, body = target.send_request(
                "POST", "/v1/invoices", {"trustline_id": network.trustline_ids[0, 1], "number": "1", "amount": "1000"}
            )
        log_message(target.name, "answers", status, body)
        assert wait_until(lambda: not copy.is_online(), 30), "the copy did not stop"
        if not 200 <= status < 300:
            return report_result("the invoice is not accepted", "the invoice is not accepted")
        time.sleep(15)
        counts = {name: len(original.list_items(f"/v1/{name}")) for name in ("invoices", "outbox", "refusals")}
        log_message("at the original:", counts, "exit status of the copy:", copy.process.poll())
        return report_result("saved or refused", "saved or refused" if any(counts.values()) else "in no list")


run_main(run_scenario, control=0)
