"""Two clients report one payment at the same time, as `TX-77` and as `tx 77`. In sequence the second is a repeat, but concurrent
requests are both booked."""

from clients_support import report_result, require_success
from driver import Network, format_amount, log_message, map_parallel, run_main

PAYMENT_COUNT = 50


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        require_success(network.post_document(0, 1, "invoice", "1", 2 * PAYMENT_COUNT * 10_000))
        post_payment = lambda number: require_success(network.post_document(0, 1, "payment", number, 10_000))["effect"]
        map_requests = (lambda function, values: list(map(function, values))) if options.control else map_parallel
        effects = [map_requests(post_payment, [f"TX-{index}", f"tx {index}"]) for index in range(1, PAYMENT_COUNT + 1)]
        log_message(effects.count(["new", "new"]), "of", PAYMENT_COUNT, "payments were new twice")
        return report_result(format_amount(PAYMENT_COUNT * 10_000), network.get_trustline(0, 1)["balance"])


run_main(run_scenario, control=0)
