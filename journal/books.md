# The books

The problem: a trustline has a balance, but a bookkeeper needs to know which invoices each set-off paid, identically at
both ends, on a node with 3,000 trustlines and 600,000 invoices a month. Pages should take 100 ms and the month's export
10 s, and clearing must not pay for any of it.

All timings are from `books_benchmark` on a shared 32-core VM. It was never quiet: the load average was 60 to 160 for
the two runs with all 3,001 processes, and 90 to 2,000 for the runs with only the hub and one peer. Options marked
*not built* were rejected by reasoning alone.

## Where allocation lives

| Option | Result |
|---|---|
| Open invoices in the trustline's state | Not built. Every commit of every node would pay, and memory would grow with the open invoices. |
| Replay a trustline's log in memory for each request | Not built. Enough for one statement, but a list over all trustlines replays 600,000 entries. |
| A second SQLite file, derived from confirmed entries | Chosen. Building it takes 11 µs an entry (6.6 s). A node that nobody reads never opens it. |

The rule runs as SQL statements on that file, with a partial index as the queue of free claims, so memory does not
depend on the number of open invoices. `sinbrook verify` runs the same code on a temporary database, so there is one
implementation of the rule and of the statement.

The file uses WAL with `synchronous = NORMAL` rather than `OFF`. Commits still do not sync, but with `OFF` a power loss
can corrupt pages unnoticed, and a wrong remainder is worse than a sync at each checkpoint. Lost commits are harmless,
because the heads roll back with them. An old, empty or foreign ledger shows as a head that the hash chain does not
continue, and the file is then rebuilt whole.

Catching up only on demand would make the first page after a busy day wait for 20,000 entries, about 220 ms. So once
the file exists, a task follows the commits, without a tick, and waits while lifts are frequent. That left the very
first read, which took 6.6 to 9.6 s:

| When the file is created | Result |
|---|---|
| At the first read | The first version. |
| When the logs reach 5,000 entries | Built and removed. Books take 30 to 45 MB on a hub, and the largest hub of a test network, whose books nobody reads, is already at 127 of its 150 MB. |
| By `init` and `restore` | Chosen. The first read takes 23 to 65 ms. A test network does not run `init`, so its figures leave out the books' cost. |

## The rule

The first sketch had a receivable and a payable account for each trustline. It failed on a lift that refunds an
overpayment: that leaves a credit on each account, and the next invoice then shows as paid although the money was
returned. Treating invoices and credits alike as *claims* that cancel pairwise fixes that, and makes "remainders add up
to the balance" true by construction. The price is one net account for each trustline in the journal.

A lift can commit after the debt that it reserved was held. It then carries forward as credit instead of paying the
held invoice, so a held amount is never shown as set off.

Known cost: a hold that names no invoice touches every invoice that it covers, so a peer that repeats large holds makes
the books work in proportion to its open invoices. The engine is not involved.

## Lists

The first guess was that one covering index by time would do, with every filter evaluated during the scan. It costs 100
to 180 ns a row, which misses the target in the first month and gets worse with each. Median ms, all processes running:

| Page | Scan by time | Final |
|---|---|---|
| No filter | 13 | 15 |
| A status that no invoice has | 76 | 13 |
| One customer's name | 76 | 23 |
| A part of a number; no match | 122; 105 | 29; 23 |
| A search that matches all, with a status that none has | 64 (two processes) | 15 |

About 10 ms of each is fixed: reading 3,000 trustline records to compare heads. What each change does by itself:

- **An index by status, direction and time,** with a page merged from up to ten short scans, gives the second row.
- **Blocks of 64 numbers in one string,** searched with `str::contains`, give the third and fourth. They still grow
  with history, by 10 to 15 ms for 600,000 invoices. They made the last row worse (119 to 145 ms), as every block matched.
- **Reading a rare status directly** repairs the last row.

Three alternating runs of the scan and of the first two changes, with two processes, agree where the machine allowed: the
search without a match took 109, 415 and 138 ms against 32, 42 and 28 ms. The first read took 15.3, 8.5 and 8.7 s against 45,
11.9 and 8.6 s, so any cost of the new indexes is within the noise. During the worst of those runs the load average
passed 1,900 and single requests of any kind took up to 60 s; one run ended early when the node stopped, at about the
time that the shared disk filled up.

Rejected:
- `instr` for `LIKE`, and a plain comparison for the row-value cursor: no change in the SQLite shell (125 against
  141 ms; 90 against 81 ms).
- FTS5 with trigrams answers in up to 8 ms, but takes 2.9 s more to build, which puts a first export beyond 10 s. It
  also needs three characters, and a sort when most rows match.
- A limit on the rows that one page scans (not built) bounds the time, but an empty first page looks like "no such
  invoice".

A page of 1,000 changes took 62 to 87 ms, with one ledger transaction for each entry and a sync after each concurrent
commit. Entries that a durable record covers need neither, and now share one transaction.

Not shown: that other invoices keep their p99 exactly. It was 3 to 4 ms during the heaviest exports in the quietest
minutes, as without any, but up to 78 ms during cheap list pages, and 4 to 604 ms with no reads at all. In two later runs
at a load average of several hundred it was 103 and 132 ms during the journal export, against 12 to 21 ms without reads.
The export's sort spills to a temporary file, which may compete with the ledger's syncs; that is not confirmed.

## The feed's cursor

The ledger has no order across trustlines, so the feed's order is that of catching up, which a rebuild changes. A
generation number would catch a rebuild, but not a power loss that undoes the last commits and refills their positions
with other entries. The cursor therefore has a running hash of all entries before it. A cursor that no longer matches
gets 410. Restarting silently was rejected, because a consumer that does not deduplicate would book everything twice.

## Evidence

A remainder depends on the whole log, and a node keeps only its peer's latest signature, so a statement carries each log
from the first entry to the head. Verification computes the statement again and compares every field, which also covers
fields that are added later. Signed checkpoints of the open invoices would make files smaller and disclose less, but need
a new protocol message. Only JSON is verified: comparing HTML bytes would break with each change of the layout.

Verification first parsed the file and its own result into two trees, which took 820 MB and 14 s for 100 MB. Three passes
over the file (header, logs, movements) take 33 MB and 17 s, and accept the keys in any order.

## Stale trustlines

An export from an old disk would be wrong without looking so, and is refused until the trustlines have caught up. A peer
that is gone for good is exactly when a firm needs its statement, hence `allow_stale`. The first version exempted
trustlines that were not open and had no balance. That was wrong for a node with an empty disk, which knows its peers
before their logs. Only a trustline that both sides opened, and that is closed and settled, is exempt now.

A node that has only its key does not know which trustlines it lacks, and answered 422, on which an ERP drops the invoice.
A 503 for the first minutes of every start would also hide a wrong id on a new node, and a flag in memory would end with a
restart. So a missing list of peers starts a recovery of one day, which a marker file records.

## Booking an entry

Once the books replayed the ledger's own rule, they also kept its queues, and a rebuild or a verification became slower.
The profile was flat, mostly SQLite: each invoice and each payment of it ran several statements. Three changes went in
together, so their single gains are not known: items wait in a buffer and are written once, the queues spill at 512 rows in
place of 32, and verification drops two indexes. Seconds in three alternating runs with the hub alone, on 600,000 invoices,
at a load average of 28 to 147:

| Build | Rebuild | Verification |
|---|---|---|
| 827700f (with LTO) | 8.1, 8.7, 8.9 | 9.6, 12.5, 12.7 |
| Before (without LTO) | 14.5, 10.2, 8.7 | 13.2, 13.9, 9.3 |
| After (without LTO) | 11.4, 7.0, 7.3 | 9.6, 7.3, 9.7 |

In the same runs a page took 26 to 33 ms against 20 to 24 ms. Each page decodes all 3,000 trustline records, which have
grown. Caching them was not built: it needs a second copy of every state, and pages are well within their target.

A new version of the books first invalidated every feed cursor, because a rebuild orders the feed by trustline. An upgrade
now keeps the feed and its heads, and rebuilds only the other tables.
