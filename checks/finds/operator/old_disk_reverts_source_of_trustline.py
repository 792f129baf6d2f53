"""An old copy of a directory, whose holder is off, writes its old source into a log that has the later one. After the holder has returned
the later choice, `sinbrook source` says typed, while that trustline stays with books and books no payment."""

import os
import shutil
import time

from driver import Network, Node, map_parallel, run_main
from operator_support import (
    destroy_directory,
    edit_config,
    report_result,
    run_cli,
    wait_for_holders,
    wait_until_running,
)


def run_scenario(options):
    with Network(3, options.base_port) as network:
        firm, holder, _customer = network.nodes
        map_parallel(Node.create_directory, network.nodes)
        edit_config(firm, recovery_holder_count=1)
        map_parallel(Node.start_process, network.nodes)
        network.open_trustlines([(0, 1)])
        wait_for_holders(firm, 1)
        network.open_trustlines([(0, 2)])
        run_cli(firm, "source", "books")
        network.post_document(0, 2, "invoice", "INV-1", 100000)
        wait_for_holders(firm, 1)
        firm.stop_process()
        shutil.copytree(firm.directory, firm.directory + ".copy")
        firm.start_process()
        assert wait_until_running(firm)
        run_cli(firm, "source", "typed")
        time.sleep(2)
        wait_for_holders(firm, 1)
        destroy_directory(firm)
        os.rename(firm.directory + ".copy", firm.directory)
        if not options.control:
            holder.stop_process()
        firm.start_process()
        time.sleep(20)
        if not options.control:
            holder.start_process()
        assert wait_until_running(firm)
        time.sleep(5)
        print(
            run_cli(firm, "source").stdout, network.post_document(0, 2, "payment", "PAY-1", 30000, invoices=["INV-1"])
        )
        return report_result(
            "source, and balance after a typed payment of 300.00",
            ("typed", "700.00"),
            (firm.get_json("/v1/source")["source"], network.get_trustline(0, 2)["balance"]),
        )


run_main(run_scenario, control=0)
