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

## Wrong guesses that tests found
- The inventory said whether the disk was lost, before the node could know.
- A locator that arrived while the node waited was never passed on.
- A client's repeat and the recovered original were both queued.
- A kill between the creation of an empty ledger and its mark made it look new.
- A holder that had replaced its key was refused by the node that had lost that approval.
- A document in flight was paused and resumed, so it was sent twice and refused as a duplicate.
- An upload read a tail from the disk that memory had already replaced.
- A holder that refused while it blocked the owner was never asked again.
- The remedy for a conflict of logs fetched the firm's own branch back. Hence `recover --without-logs`.
