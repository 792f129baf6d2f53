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

## The file that remains
A node that only dials has nobody to ask after its ledger is deleted. `holders.json` is a copy of the locator for that case. It is
written after the commit and merged by stamp at each start, so a missing or old one is harmless. Blocking the only holder would
leave that block nowhere, so the locator then carries it.
