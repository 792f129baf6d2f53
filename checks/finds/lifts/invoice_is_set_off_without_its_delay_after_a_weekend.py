"""With --delay-hours 48, a supplier issues an invoice 20 s after its customer's computer has gone to sleep for the weekend. It is answered `queued`,
is saved on Monday, and is set off for good in the same second, because its delay counts from Friday."""

import time

from driver import Network, advance_clocks, log_message, run_main, wait_until
from lifts_support import AMOUNT, expect_state, get_invoices, install_clocks, is_sequencer, set_terms, set_time_of_day


def run_scenario(options):
    with Network(2, options.base_port) as network:
        (
            install_clocks(network),
            set_time_of_day(network, 17 * 3600),
            network.create_nodes(),
            network.open_trustlines([(0, 1)], 500000),
        )
        supplier, customer = (0, 1) if is_sequencer(network, 0, 1) else (1, 0)
        expect_state(set_terms(network, customer, supplier, delay_hours=48))
        expect_state(network.post_document(customer, supplier, "invoice", "OLD-1", AMOUNT))
        advance_clocks(network, 72 * 3600), time.sleep(3)
        assert network.wait_until_synced(60), "the trustline did not sync within 60 s"
        time.sleep(5), network.nodes[customer].set_paused(True)
        if options.control:
            assert wait_until(lambda: not network.get_trustline(supplier, customer)["connected"], 100, 0.5), (
                "the trustline is still connected after 100 s"
            )
        else:
            time.sleep(20)
        log_message(expect_state(network.post_document(supplier, customer, "invoice", "TYPO-1", AMOUNT), "queued"))
        time.sleep(10), advance_clocks(network, 63 * 3600), time.sleep(1)
        assert "TYPO-1" not in get_invoices(network, supplier, customer), "the invoice is saved without its customer"
        network.nodes[customer].set_paused(False)
        assert wait_until(lambda: "TYPO-1" in get_invoices(network, customer, supplier), 60), (
            "the invoice was not saved within 60 s"
        )
        time.sleep(5)
        invoice = get_invoices(network, customer, supplier)["TYPO-1"]
        print(
            "expected: 5 s after it was saved, TYPO-1 has its remainder of 1000.00, and the customer can dispute it (L15)"
        )
        print(
            f"got: remainder {invoice['remainder']}, log",
            [(entry["kind"], entry["booked_at"][5:16]) for entry in network.list_entries(customer, supplier)][-3:],
            "dispute",
            network.post_document(customer, supplier, "dispute", "D-1", invoices=["TYPO-1"]),
        )
        return invoice["remainder"] != "1000.00"


run_main(run_scenario, control=0)
