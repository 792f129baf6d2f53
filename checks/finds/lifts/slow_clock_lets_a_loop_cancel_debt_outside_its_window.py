"""A customer, the sequencer, is off for two weeks and starts with a clock years behind. A loop then cancels its imported bill, whose window closed 13 days
ago and which is overdue, although its peer's clock is right."""

import time

from driver import Network, advance_clocks, log_message, run_main, wait_until
from lifts_support import (
    WALL_CLOCK_ERROR_SECONDS,
    import_invoice,
    install_clocks,
    list_attention_kinds,
    list_kinds,
    open_one_way_trustlines,
    post_invoices,
    set_time_of_day,
    summarize_invoices,
    summarize_trustline,
)


def run_scenario(options):
    with Network(3, options.base_port) as network:
        install_clocks(network), set_time_of_day(network, 12 * 3600), network.create_nodes()
        supplier, customer, third = sorted(range(3), key=lambda index: network.nodes[index].key, reverse=True)
        open_one_way_trustlines(network, [(supplier, customer), (customer, third), (third, supplier)])
        import_invoice(network, supplier, customer, 8)
        node = network.nodes[customer]
        node.stop_process(), advance_clocks(network, 14 * 86400)
        node.control[WALL_CLOCK_ERROR_SECONDS] = 0 if options.control else -options.lag_days * 86400
        node.start_process()
        assert network.wait_until_synced(60), "the trustlines did not sync within 60 s"
        time.sleep(3)
        log_message(
            "the supplier shows:",
            {
                field: value
                for field, value in network.get_trustline(supplier, customer)["receivables"].items()
                if field in ("clearable", "causes")
            },
            "attention",
            list_attention_kinds(network.nodes[supplier]),
        )
        post_invoices(network, [(customer, third), (third, supplier)], "B-1")
        wait_until(lambda: network.get_trustline(supplier, customer)["balance"] == "0.00", 45, 0.5)
        node.control[WALL_CLOCK_ERROR_SECONDS] = 0
        time.sleep(10)
        print("expected: the overdue invoice A-1 is outside its window, and keeps its remainder of 1000.00 (I5)")
        print(
            "got:",
            summarize_trustline(network, supplier, customer),
            summarize_invoices(network, supplier, customer),
            list_kinds(network, supplier, customer),
        )
        return network.get_trustline(supplier, customer)["balance"] != "1000.00"


run_main(run_scenario, control=0, lag_days=1500)
