# Entries at the holders within seconds

## Problem
Entries reached the holders every five minutes. One lost host destroys both ends of many trustlines, and took saved invoices and lifts with it ([11401](bugs/11401.md)).

## Options

| Option | Result |
|---|---|
| Answer `saved` only once a holder has the entry | An absent third firm would delay each invoice |
| Upload the logs every few seconds | A holder keeps those segments for good. At about 350 bytes of overhead each, a busy firm fills the 32 MiB in days, and is then unprotected |
| The same from a daily budget, and heads beyond it | A firm that trades all day is back at five minutes |
| **Send new entries among the changes, and again with the logs** (chosen) | The next snapshot replaces the small segments, so the quota lasts as long as before. The format is unchanged |

Entries wait 2 s, so that a burst shares one segment. A holder gets none of its own trustline that way, because it loses those with the record. More than 160 entries of one
trustline go to the logs at once, behind their signed head. Beyond the quota only the head is sent.

## Cost
Real processes of a debug build on a busy machine. A hub holds the records of 40 firms, which save 240 invoices among themselves in 30 s, so far apart that no two share a segment.
That is the worst case. The control has no holders, as release 0.5.0 had none to serve between its uploads. Each figure is one run.

| | With holders | Control |
|---|---|---|
| The hub's transactions | 423, 430, 414 | 0, 0, 0 |
| The hub's CPU (s) | 0.28, 0.22, 0.32 | 0.01, 0.01, 0.01 |
| The hub's added bytes | 185 KB, 185 KB, 184 KB | 0 |
| One firm's transactions | 24, 24, 36 | 24, 24, 24 |
| Median latency of an invoice (ms) | 12.2, 5.0, 16.5 | 5.1, 11.4, 11.9 |

So a holder pays up to one transaction, 0.6 ms and 385 bytes for each owner every 2 s, and up to 64 KiB plus a snapshot's size for each owner until the next snapshot.
The latencies show only the machine's noise. But a backlog [took 46% longer](fix-regressions.md#what-the-fixes-cost-in-speed).

## Sharing transactions
One run each of `hubs --firms 400 --backlog-per-firm 10 --seed 77` on six busy cores, where only the counts compare. Each row adds to the one above.

| Change | Commits | `recovery` messages per trustline |
|---|---|---|
| None | 42,500 | 8.0 |
| The stamp and the segment go to the lift log, and on a busy node wait up to 0.5 s for a transaction that is due anyway | 33,300 | 6.6 |
| `DeferredStore`: recent entries get no answer, and their message waits for a frame until the same time | 36,000 | 3.4 |

The first version let the holder decide what may wait. It cannot tell a round of entries from the owner's decision, whose request waits for the answer, so the owner now says so.
A holder has the entries after 2.5 s and one sync, and writes them within another 0.5 s. A holder of release 0.5.0 still gets `Store`.

At a hub with 6,000 trustlines, uploads were 9% of the engine's time, and reading the entries 7%. It now reads each part once for all holders.

| Rejected | Why |
|---|---|
| Upload only documents within seconds | A lost edge splits a lift, which costs money too |
| One holder in each round, or only one end of each trustline | It saves two thirds or half of the remaining messages, but a third lost or absent disk would widen the window |
| Reserve the stamp in the entries' own transaction | Every kill within 2 s of an entry would look like a holder that is behind, and start a download |

## Wrong guess
A confirmation opened the gate while the entries of the only answering holder still waited for the others, so a new entry could pass them. The gate now waits for that download.
