"""A backup has a queued invoice of 900.00, which its issuer then withdraws and issues again. Both connected holders confirm that.
After a restore of the backup, the invoice is neither saved, nor queued, nor listed as refused."""

import os
import re
import shutil
import signal
import time

from core_support import (
    create_nodes,
    list_attention_kinds,
    list_numbers,
    list_refusals,
    run_cli,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import Network, run_main, wait_until


def run_scenario(options):
    with Network(4, options.base_port) as network:
        supplier, customer = network.nodes[:2]
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)], 500000)
        wait_for_holders(supplier, 3)
        customer.stop_process()
        wait_for_disconnection(network, 0, 1)
        path = os.path.join(network.directory, "supplier.backup")
        # In the control, the backup precedes the first submission.
        if options.control:
            run_cli(supplier, "backup", path, "--unencrypted")
        run_cli(supplier, "invoice", "f1", "A-1", "900.00")
        if not options.control:
            run_cli(supplier, "backup", path, "--unencrypted")
        run_cli(supplier, "withdraw", "f1", "A-1")
        run_cli(supplier, "invoice", "f1", "A-1", "900.00")
        time.sleep(5)
        wait_for_holders(supplier, 2)
        supplier.stop_process(signal.SIGKILL)
        shutil.rmtree(supplier.directory)
        run_cli(supplier, "restore", path)
        with open(os.path.join(supplier.directory, "config.toml")) as file:
            supplier.token = re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1]
        customer.start_process(), supplier.start_process()
        assert wait_until(lambda: supplier.get_json("/v1/recovery")["state"] == "running", 120), (
            "the restore did not end within 120 s"
        )
        wait_for_sync(network, 0, 1)
        time.sleep(5)
        numbers, refusals, outbox = (
            list_numbers(network, 0, 1),
            list_refusals(supplier),
            supplier.list_items("/v1/outbox"),
        )
        print("expected: A-1 is saved or listed as refused")
        print("got: log", numbers, "refusals", refusals, "outbox", outbox, "attention", list_attention_kinds(supplier))
        return "A-1" not in numbers and not refusals


run_main(run_scenario, control=0)
