# Not in CI: it measures time
"""One export ends 3,500 pending bank credits that name 100 invoices each. Applying that single entry takes quadratic time on the engine's thread,
so both nodes answer nothing for tens of seconds: an invoice for another partner is neither saved nor queued within 2 s (L7, O13, B6)."""

from driver import Network, run_main, wait_until
from stress_support import LatencyProbe, build_invoices, create_sorted_nodes, get_day, post_documents


def run_scenario(options):
    invoice_count = options.row_count * 100
    with Network(3, options.base_port) as network:
        create_sorted_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (1, 2)])
        network.set_clearing(False)
        supplier, customer, _ = network.nodes
        assert supplier.send_request("PUT", "/v1/source", {"source": "books"})[0] in (200, 201)
        assert set(post_documents(network, 0, 1, build_invoices("INV", invoice_count, "1.00"))) <= {"saved", "queued"}
        format_text = lambda start: (
            "Thanks" if options.control else " ".join(f"INV-{index + 1}" for index in range(start, start + 100))
        )
        rows = [
            f"{get_day(-1)},{customer.name},{format_text(start)},100.00,EUR\n" for start in range(0, invoice_count, 100)
        ]
        status, body = supplier.send_request(
            "POST",
            "/v1/bank-statements",
            ("booking_date,counterparty,reference,amount,currency\n" + "".join(rows)).encode(),
            200,
        )
        assert status == 200 and network.wait_until_synced(100), body

        probes = [LatencyProbe(network, 0, 2), LatencyProbe(network, 1, 2)]
        content = f"counterparty,number,issue_date,total,open_amount\n{customer.name},NEW-1,{get_day()},5.00,5.00\n"
        query = f"complete=true&confirm=true&side=receivables&collected_customers=none&posted_through={get_day()}&set_offs_through=none"
        status, body = supplier.send_request("POST", "/v1/imports?" + query, content.encode(), 250)
        assert status == 200, body
        path = f"/v1/trustlines/{network.trustline_ids[0, 1]}"
        assert wait_until(
            lambda: supplier.send_request("GET", path, timeout=250)[1].get("balance") == "5.00", 250, 0.5
        ), "the export was not saved"
        latencies = [probe.take_summary()[0] for probe in probes]
        for probe in probes:
            probe.is_running = False
        print(
            f"expected: each invoice for a third firm is answered within about 2 s, and at most {options.max_seconds} s"
        )
        print(f"got: the longest answer took {latencies[0]} s at the supplier and {latencies[1]} s at the customer")
        return max(latencies) > options.max_seconds


run_main(run_scenario, control=0, row_count=3500, max_seconds=12)
