# One database

## Problem
Contacts, settings, withdrawals and log lengths were in files beside the ledger, so that they outlasted its loss. Each pair of files
needed an order of writes, a restore merged them by hand-written rules, and one change rewrote all contacts of a hub.

## Chosen
A table `records` of keys and values, written in the ledger's transaction. Each setting or contact is one row with a stamp, and a
deletion leaves a tombstone. So two histories merge by one rule: the later stamp of each key prevails. What the side files did for
a lost ledger, the [recovery record](recovery-record.md) does.

| Option | Why not |
|---|---|
| A table for each kind of setting | Each needs its own migration, merge and upload |
| One serialized blob | A hub has 30,000 contacts |
| A second database for decisions | It has the same two orders of writes, and a snapshot rolls both back |
| Keep the restrictions of both sides at a restore | It undid releases, and the owner had to review the result |

The import of the old files is one transaction. They are deleted after it, and ignored if a kill leaves them.

## The files that remain
Both are written after the commit and merged by stamp at each start, so a missing or old one undoes nothing.

`holders.json` is a copy of the locator, because a node that only dials has nobody to ask after its ledger is deleted. Blocking the
only holder would leave that block nowhere, so the locator then carries it. At first only nodes without a listener wrote it. That was a
wrong guess: the default `init` listens, also behind NAT, and such a node never came back.

`decisions.jsonl` has the blocks, approved keys, write-offs, withdrawals and the clearing switch. Without it, [fault tests](fault-testing.md)
lost what 0.4.0 had kept: a document can only be withdrawn while its peer is away, which is when a small firm has no holder either.
A decision appends one line and costs one more sync. Rewriting the file would make many withdrawals quadratic, so only a start does.

### Why neither can go
Neither holds state: the ledger has all of it, and deleting both loses nothing. They are a second copy for the case that `ledger.sqlite*`
alone is lost or old, so they cannot be inside it. We switched each import off, and ran the 63 tests of recovery, restores and keys.

| Without | Failures besides that of the fixture | The loss |
|---|---|---|
| `decisions.jsonl` | `decisions_that_no_holder_has_received_…` | A decision that was confirmed to the owner is undone |
| `holders.json` | Three `firm_…_after_losing_the_ledger`, and `block_of_the_only_holder_…` | The node has nobody to dial, and a blocked key returns |

No protocol replaces the first. Take two runs in which every partner is away, and only the first has a withdrawal. Then put the
earlier ledger back in the first. Without the file, both nodes have the same bytes and get the same messages, so both send the
document or neither does.

| Option | Why not |
|---|---|
| Refuse a decision until a holder has it | A firm could not withdraw from, or block, its only partner |
| Ask the owner after each start with a queued document | It delays invoices after every night |
| Require `sinbrook recover --partner` after a lost ledger | It replaces only `holders.json`, and a node that returns by itself today would wait for its owner |
| One file for both | It saves about 30 lines, which the import of the two old files would take again |
