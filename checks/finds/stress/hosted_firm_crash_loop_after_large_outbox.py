# Not in CI: it takes minutes or gigabytes
"""A hosted firm queues 100,000 invoices, the documented maximum, for each of its offline customers until it reaches its 1,024 MB. It then aborts
in every start, because a start loads all outboxes, so nothing is ever sent, listed or withdrawn although all customers are back (H4, L1, L7)."""

from driver import Network, log_message, run_main, wait_until
from stress_support import build_invoices, post_documents, start_hosted_network


def run_scenario(options):
    customer_count = 5 if options.control else 24
    with Network(2 + customer_count, options.base_port) as network:
        firm = start_hosted_network(network)
        network.open_trustlines([(0, 1)])
        network.open_trustlines([(0, index) for index in range(2, 2 + customer_count)])
        for node in network.nodes[2:]:
            node.stop_process()
        queued_count = 0
        for index in range(2, 2 + customer_count):
            try:
                results = post_documents(network, 0, index, build_invoices(f"INV-2027-{index}", 100000))
            except AssertionError as error:
                log_message(error)
                break
            queued_count += results["queued"]
        log_message(f"at least {queued_count} invoices were answered queued")
        for node in network.nodes[2:]:
            node.start_process()
        is_saved = lambda: network.post_document(1, 0, "invoice", "AFTER-1", 100, timeout=5)[1].get("state") == "saved"
        is_running = wait_until(is_saved, 100, 2)
        state = firm.get_firm_state()
        print("expected: the firm restarts, and saves an invoice of an online partner")
        print(
            f"got: saved {is_running}, state {state['state']}, failure_count {state['failure_count']}, last_error {state['last_error']}"
        )
        return not is_running


run_main(run_scenario, control=0)
