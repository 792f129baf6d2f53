"""A supplier queues a batch of invoices for an absent customer. Two of its three holders confirm all of them, and the third is behind a slow link.
After the loss of the ledger, the node takes the outbox of that third holder, and the other invoices are neither saved nor listed."""

import asyncio
import signal
import time

from core_support import (
    create_nodes,
    list_attention_kinds,
    list_numbers,
    list_refusals,
    remove_ledger,
    wait_for_disconnection,
    wait_for_holders,
    wait_for_sync,
)
from driver import ProxiedNetwork, log_message, run_main, wait_until


class SlowHolderNetwork(ProxiedNetwork):
    """Delays only the link of node 3."""

    slow_delay = 0.0

    async def copy_stream(self, direction, reader, writer):
        queue = asyncio.Queue()

        async def read_chunks():
            chunk = True
            while chunk:
                try:
                    chunk = await reader.read(65536)
                except OSError:
                    chunk = b""
                queue.put_nowait((time.monotonic() + self.slow_delay * (3 in direction), chunk))

        task = asyncio.create_task(read_chunks())
        while True:
            due_time, chunk = await queue.get()
            await asyncio.sleep(max(0, due_time - time.monotonic()))
            if not chunk or writer.is_closing():
                break
            writer.write(chunk)
        task.cancel()
        writer.close()


def run_scenario(options):
    with SlowHolderNetwork(5, options.base_port) as network:
        supplier, customer = network.nodes[0], network.nodes[4]
        create_nodes(network)
        network.open_trustlines([(0, 1), (0, 2), (0, 3)])
        wait_for_holders(supplier, 3)
        network.open_trustlines([(0, 4)])
        customer.stop_process()
        wait_for_disconnection(network, 0, 4)
        network.slow_delay = 0 if options.control else options.round_trip_seconds / 2
        time.sleep(2)
        for start in range(0, options.invoice_count, 1000):
            items = [
                {
                    "trustline_id": network.trustline_ids[0, 4],
                    "number": f"INV-2027-{index:06}",
                    "amount": "100.00",
                    "issue_date": "2027-01-04",
                    "due_date": "2027-02-03",
                }
                for index in range(start, min(start + 1000, options.invoice_count))
            ]
            answer = supplier.send_request("POST", "/v1/invoices/batch", {"items": items}, 60)[1]
            assert all(item.get("state") == "queued" for item in answer["items"]), answer["items"][0]
        time.sleep(options.delay_seconds)
        holders = {holder["peer_name"]: holder["current"] for holder in supplier.get_json("/v1/recovery")["holders"]}
        assert holders["f1"] and holders["f2"], f"expected f1 and f2 to be current holders, got {holders}"
        log_message(f"{options.delay_seconds} s after the last answer, the holders are current: {holders}")
        supplier.stop_process(signal.SIGKILL)
        remove_ledger(supplier)
        supplier.start_process()
        assert wait_until(lambda: supplier.get_json("/v1/recovery")["state"] == "running", 120), (
            "the restore did not end within 120 s"
        )
        customer.start_process()
        assert wait_for_sync(network, 0, 4), "the outbox is not empty after 90 s"
        time.sleep(5)
        wait_for_sync(network, 0, 4)
        saved_count, refused_count = len(list_numbers(network, 0, 4)), len(list_refusals(supplier))
        print(f"expected: {options.invoice_count} invoices are saved or listed as refused")
        print(f"got: {saved_count} saved, {refused_count} refused; attention {list_attention_kinds(supplier)}")
        return saved_count + refused_count < options.invoice_count


run_main(run_scenario, control=0, invoice_count=10000, round_trip_seconds=0.6, delay_seconds=5)
