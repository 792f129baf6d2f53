# The cost of a start, and of an invoice beside clearing

## Problem
Starting and connecting 4,000 nodes took 24 to 33 s, against a target of 18 s. Invoices during a backlog had a p99 of 432 ms on shared hosts, against 100 ms.

## One node with 15 trustlines

| | First start, until all trustlines are open | Restart and stop, with books |
|---|---|---|
| CPU time | 56 to 80 ms | 57 ms; 12 for handshakes, 4 for the routes, 1 for the loader |
| Page faults | 715 | 876 |
| System calls | Not counted | 5,500; half are SQLite's reads, writes and locks |
| Threads | 2 | 2, and short-lived ones for the books |
| Syncs | 5 in `init`, 13 in the start, 2 for each version of `holders.json`, and 35 to 50 commits | 19 |
| Bytes written | 2.1 MB, of which 1 MB preallocates the WAL | Until now the whole WAL again |

Most commits are those of the openings: two entries and a confirmation for each trustline, each due at once. Only 4 of 35 in a trace had nothing but recovery records.

## The limit
`testnet up` with `hubs --firms 4000` on 32 quiet cores. The start takes 10 s, of which 4 s write the 4 GB of zeros at 1 GB/s. Connecting takes 18 s, with the disk at 35,000 write
requests a second and the cores 65% busy. So 28 s of this work could take 15 s if CPU and disk overlapped fully, but the phases follow each other, and each waits for the one disk.

| Change | Result | Kept |
|---|---|---|
| [Shared uploads](recent-entries.md#sharing-transactions), a list of holders with vacancies waits up to 1 s on a busy disk, and the writer's own readers skip their first sync | 34, 34 s → 28, 29 s. A busy host spoiled the other runs: 103 against 31 to 57 s | Yes |
| A start rewrites only the current frames of the WAL | 1 MB less for each restart. Not timed | Yes |
| No preallocation of the WAL (2,000 nodes) | The start is no shorter, and connecting takes 7.2 to 7.6 s instead of 5.5 to 6.3 | No |
| `init` creates the ledger in WAL mode, which saves four syncs | Any read then creates the WAL, and `restore` refuses such a directory | No |
| The harness does not suspend new nodes until all exist | 9.7 against 10.4 s for the start, and no gain in all | No |
| The harness lets 768 nodes dial at a time instead of 48 (750 nodes) | 51 to 54 commits a node either way | No |

**The target is missed.** It needs about half the commits of an opening, for example by pacing its entries like those of lifts. That makes a real invitation slower to speed up a test's set-up, so it was not built.

## Invoices

| Change | Why |
|---|---|
| A commit without a document takes the checkpoint a quarter earlier | It preceded one commit of a document in 16 to 100, with several syncs |
| The audit record does not wake the engine | That turn came before the engine's priority was raised |
| The books wait 5 minutes instead of 30 s after a few lifts | A catch-up takes a thread, two databases and several syncs, and a partner's segment started one too. 256 entries still end the wait |
| One turn serves 64 timers of the cut-off, and a node on a host with over 8 waiting threads for each core first waits up to 30 s | At 00:00 UTC, invoices among 40,000 processes had a median of 1.3 to 2.0 s for 5 s |
| Deferred records join the transaction of the next upload | They had a commit of their own one second before it. The gain was not counted |

They were not timed one by one. With the first four and the shared uploads, `hubs --amounts-by-size --firms 2000 --backlog-per-firm 8 --live-rate 150 --live-seconds 8 --seed 79`, run with
`--books --equal-priorities`, had a p99 of 28 ms in one quiet run, against 90 and 158 ms in two of e935fa94. The median rose from 7 to 10 ms, and that run cleared 99.7% against 98.5 and 98.0.
In the other runs the VM waited for its host for 700 to 2,500 s, and both commits had a p99 of 0.8 to 2.4 s.

## What stands in the way of faster clearing
The profile of 400 default nodes is flat. The kernel has 42% of their time: 13% sends, 8% waits and wakes, 6% syncs. Signatures have 6%, and no crate has more. A frame
still costs one write, one read and one wakeup, which is [the floor](runtime.md), so only fewer frames and commits help. The [bounds without syncs](time-use.md#the-bounds) still hold.
