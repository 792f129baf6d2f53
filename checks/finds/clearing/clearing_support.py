"""Code that the scripts of the clearing part share: the exact optimum, balance snapshots and per-link delays."""

import asyncio
import collections
import time

import networkx

from driver import ProxiedNetwork, format_amount, log_message, map_parallel, parse_amount

P5_TIMEOUT = 600
P5_PERCENT = 90


def compute_optimum(debts):
    """Return the maximum circulation of debts, which maps (debtor, creditor) to cents."""
    graph = networkx.DiGraph()
    graph.add_edges_from(
        (debtor, creditor, {"capacity": cents, "weight": -1})
        for (debtor, creditor), cents in debts.items()
        if cents > 0
    )
    return -networkx.network_simplex(graph)[0] if graph else 0


def read_debts(network):
    """Return the positive balances by (debtor, creditor), as each creditor reports them."""
    indexes = {node.key: index for index, node in enumerate(network.nodes)}
    pages = map_parallel(lambda node: node.list_items("/v1/trustlines"), network.nodes)
    balances = {
        (indexes[item["peer_key"]], creditor): parse_amount(item["balance"])
        for creditor, items in enumerate(pages)
        for item in items
    }
    return {pair: cents for pair, cents in balances.items() if cents > 0}


def count_messages(network):
    """Return the clearing messages that all nodes have sent, by kind."""
    counts = collections.Counter()
    for status in map_parallel(lambda node: node.get_status(), network.get_online_nodes()):
        counts.update(status["statistics"]["sent_messages"])
    return counts


def post_invoice(network, debtor, creditor, cents, number):
    status, body = network.post_document(creditor, debtor, "invoice", number, cents)
    assert status in (200, 201, 202), f"invoice {number}: expected saved or queued, got {status} {body}"


def wait_for_p5(get_cancelled_amount, optimum, start_time, interval=5, run_step=lambda: None, is_final=lambda: False):
    """Poll until P5_PERCENT of optimum is cancelled, is_final() is true, or P5_TIMEOUT has passed since start_time. Return the exit code."""
    logged_at = 0
    while True:
        run_step()
        has_ended = is_final()
        cancelled_amount, elapsed = get_cancelled_amount(), time.monotonic() - start_time
        percent = 100 * cancelled_amount / optimum
        if percent >= P5_PERCENT or elapsed >= P5_TIMEOUT or has_ended:
            break
        if elapsed - logged_at >= 60:
            logged_at = elapsed
            log_message(f"{elapsed:.0f} s after the last invoice: {percent:.1f}%")
        time.sleep(interval)
    print(
        f"expected: at least {P5_PERCENT}% of the optimum of {format_amount(optimum)} cancelled within {P5_TIMEOUT} s of the last invoice"
    )
    print(f"got:      {percent:.1f}% ({format_amount(cancelled_amount)}) after {elapsed:.0f} s", flush=True)
    return int(percent < P5_PERCENT)


class DelayedNetwork(ProxiedNetwork):
    """Routes the trustlines in delays, which maps a pair of indexes to one-way seconds, through a delaying proxy."""

    def __init__(self, firm_count, base_port, delays):
        super().__init__(firm_count, base_port)
        self.delays = {frozenset(pair): delay for pair, delay in delays.items()}

    def get_dial_address(self, source, target):
        return (
            super().get_dial_address(source, target)
            if frozenset((source, target)) in self.delays
            else self.nodes[target].address
        )

    async def copy_stream(self, direction, reader, writer):
        queue = asyncio.Queue()

        async def read_chunks():
            chunk = True
            while chunk:
                try:
                    chunk = await reader.read(65536)
                except OSError:
                    chunk = b""
                queue.put_nowait((time.monotonic() + self.delays[frozenset(direction)], chunk))

        task = asyncio.create_task(read_chunks())
        while True:
            due_time, chunk = await queue.get()
            await asyncio.sleep(max(0, due_time - time.monotonic()))
            while direction in self.blocked_directions and not writer.is_closing():
                await asyncio.sleep(0.05)
            if not chunk or writer.is_closing():
                break
            writer.write(chunk)
        task.cancel()
        writer.close()
