# Recovery from partners

## Problem
A block, a write-off or a withdrawal is in no log, a queued document has one copy, and an old disk looks like a restart
([610](bugs/610.md), [805](bugs/805.md)). A firm without backups lost its key with its disk.

## Chosen
Each of three holders appends encrypted segments: a snapshot for each connection, then changes, and the logs in a second stream.
The key derives from the signing key, whose seed is the phrase. Every partner keeps a small locator, so any one address suffices.
After a start, the node compares no log until its holders have named their last segment. A later one proves an old disk.

| Question | Chosen | Instead of |
|---|---|---|
| The unit of storage | A stream that a snapshot replaces | Slots for keys, which show the holder what changes. Cleaning the stream, which needs a copy of it at the owner |
| A full quota | Stop, and keep the signed heads | A ring. A log without its start cannot be replayed |
| An ordinary start | Compare one stamp | Fetching the record |
| A document that a later record lacks | A row for each withdrawal and refusal | Inferring it from the absence, which loses what was queued since |
| Absent holders | 1 s, or half of them after evidence of a loss | Always waiting, which lets two absent partners stop a healthy firm |
| Entries | Every five minutes | Each commit, which adds three syncs at other firms to every lift |
| The nonce | A keyed hash of the segment | A counter, which an old disk repeats |

## Cost
Real processes on three cores of a loaded machine, run alternately. Each figure is one run; the latencies are of 2,000 invoices.

| | Three holders | None |
|---|---|---|
| Median latency, 15 partners (ms) | 2.45, 2.05, 2.08 | 2.12, 1.95, 2.06 |
| Median latency, 300 partners (ms) | 8.21, 2.51 | 7.87, 2.14 |
| A decision, 15 partners (ms) | 3 to 12 | 1.5 to 6 |
| 150 firms reach 90% (s) | 3.4, 4.0, 4.7 | 3.9, 4.1, 4.7 |

A holder receives and keeps 1.2 KB for the locator, a snapshot of 6 KB for 15 partners or 117 KB for 300, and 50 to 130 bytes for
each invoice. A hub keeps 1.7 KB for each idle customer. A hub with 200 partners got 400,000 entries back from its holders in 34 s
with a peak of 50 MB, and from its peers in 20 s with 82 MB.

## Wrong guesses that tests found
- The inventory said whether the disk was lost, before the node could know.
- A locator that arrived while the node waited was never passed on.
- A client's repeat and the recovered original were both queued.
- A kill between the creation of an empty ledger and its mark made it look new.
- A holder that had replaced its key was refused by the node that had lost that approval.
- A document in flight was paused and resumed, so it was sent twice and refused as a duplicate.
- An upload read a tail from the disk that memory had already replaced.
- A holder that refused while it blocked the owner was never asked again.
- A complete record was taken to cover a backup's documents, although they were queued and withdrawn after its last upload.
- The remedy for a conflict of logs fetched the firm's own branch back. Hence `recover --without-logs`.
