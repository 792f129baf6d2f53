# A hub's batches

## Problem
A hub should save 10,000 invoices a second. With each of a batch's 1,000 invoices on another trustline, one client got
3,500 to 4,700 on a busy machine. Nothing is shared then: each invoice has its own signature, verification and frames.

## Method
`books_benchmark batch`, 2,700 customers and 600,000 earlier invoices, on an idle 32-core VM. The hub's data is on the
disk. The peers' data is in memory unless stated, because real peers do not share the hub's disk. Variants ran in turn,
three times each. The hub's key decides on how many trustlines it is the follower, which costs a second frame, so only
figures within one table compare. The commit "Add switches that compare a hub's pipelines" has the variants.

## Roofline
The profile of a hub with 295 trustlines, on a busy machine, in µs for each invoice:

| Work | Time | Can run in parallel |
|---|---|---|
| Socket writes, with the wakeup of the peer | 41 | yes |
| Ed25519 on the engine thread; on the three verifier threads | 38; 45 | yes |
| Socket reads and TLS | 10 | mostly |
| The core, the allocator and the duplicate check | 40 | no |
| The storage thread | 48 to 72 | no |

So the engine thread limited the hub to 7,700 a second, and the two serial rows limit it to about 15,000 if everything
overlaps. One client cannot overlap the start and the end of its batch with anything. Peers on the hub's disk add 1,000 to
2,000 syncs to each batch, and that disk does 7,000 to 11,000 commits a second.

## What was tried
**Workers.** A fork-join pool signs, verifies, reads and writes for turns with at least 64 items. The engine thread is a
member, so it never waits for a worker that has not started. It replaced the verifier's queue, which ran beside the core
but could take no other work. The storage thread now gets its batch before the frames leave, and its page cache grows with
the trustlines of a batch, which cut the system calls of an invoice from 21 to 8 in `commit_benchmark`. These three were
measured on the idle machine only together. Follower on a quarter of the trustlines, thousands a second:

| | Before | After |
|---|---|---|
| 1 client | 6.2; 6.7; 6.7 | 8.4; 7.0; 8.5 |
| 4 clients | 7.7; 8.7; 7.4 | 12.4; 9.7; 11.2 |

The guess that the cache would halve the storage time was wrong: it saves 10 to 20%, because SQLite's own cache misses
replace the reads. The engine and the storage thread still alternated.

**The pipeline.** Follower on 85% of the trustlines, one client. Each row adds to the one above, and "or" replaces it.

| Variant | Thousands a second |
|---|---|
| The workers | 6.4; 6.5; 6.2 |
| No write of a record that has not changed (**chosen**) | 7.1; 6.6; 6.4 |
| At most 128 links send documents in one advance (**chosen**) | 7.8; 6.9; 6.5 |
| A checkpoint every 64 commits instead of 16 (**chosen** for large commits, with 96) | 9.0; 7.6; 7.1 |
| Four times the cache for each trustline | 8.4; 7.3; 7.4 |
| No more documents while 200 writes wait for the disk | 9.1; 7.4; 7.2 |
| or: write deferred records as soon as 128 have changed | 8.6; 7.6; 7.0 |
| or: workers from 24 items | 8.2; 7.6; 7.4 |
| or: a cache of at most 2 MiB instead of 8 (4 **chosen**) | 8.6; 7.5; 6.8 |
| or: 4 threads instead of 8 | 8.0; 7.2; 7.0 |

A trace showed why slicing the documents gained little: the engine then read 700 answers in one turn of 25 ms, while the
storage thread was idle. So a turn reads only 128 links while a large batch is outstanding. That step was not measured
alone. With all of it, and the hub the follower on about half of its trustlines:

| | At the start | Pipelined |
|---|---|---|
| 1 client | 6.1; 6.5; 6.8 | 8.6; 9.8; 9.2 |
| 4 clients | 7.8; 7.8; 7.9 | 12.0; 13.2; 13.2 |
| 1 client, peers on the same disk | 4.7; 4.8; 5.1 | 6.5; 7.2; 6.4 |
| Clearing 4,000 firms of `hubs`: seconds to 90% | 15.6; 13.4; 13.2 | 13.4; 13.3; 14.2 |
| The same: CPU seconds | 446; 409; 382 | 402; 385; 424 |
| The same: MB of the largest hub | 15.2; 15.5; 15.3 | 18.2; 18.5; 18.7 |
| p99 of other invoices during an import (ms); 4 to 6 without one | 24; 22; 24 | 19; 26; 24 |

The right column also has two fixes of clearing. The p99 during an import did not change, and its cause was not found.

**Workers from 16 items.** The turns are small now, so a third of the engine's time was again Ed25519. The lower threshold
gave 9.6, 10.2 and 10.4 against 9.0, 9.6 and 9.5. But clearing 2,000 firms took 115, 124 and 113 CPU seconds against 105,
118 and 109, so it applies only while a large batch is outstanding. That combination was not timed again.

## Not built
- Documents in the log in front of SQLite would take the commit off the critical path, but change the stored format and
  need a large overlay in every reader.
- A checkpoint stalls the hub for about 100 ms every eight batches. Another thread could do about half of it.
- With one or two cores there are no workers, because the storage thread needs the second.

## A second measurement

A later benchmark of commit 2b9faa6 against f603331 ran only the phases with 1,000 trustlines in a batch, three times each. One
client got 4.4 to 6.0 thousand invoices a second before and 6.0 to 8.4 after; four clients 6.5 to 7.5 and 9.1 to 11.2. So the
gain holds, but the target of 10 with one client does not. Both commits were slower than above; the VM and the missing earlier
phases are possible causes.
