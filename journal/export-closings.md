# Entries that arrive after their day was exported

Releases up to 0.4.0 worked like this. [numbered-exports.md](numbered-exports.md) has what replaced it.

## Problem
Periods count booking dates, and an export assumed that a day gets no entry after 00:10 UTC. Independent tests (models) showed three
ways in which it does: the sequencer books by a slow follower's clock, the sequencer's own clock is slow, or an entry is in flight
when a link breaks before midnight. The set-off was then in no export.

## Options
| Option | Result |
|---|---|
| Refuse an export until each log has a later entry, or each peer is connected with a later clock | Rejected. One absent peer blocks every export, and a peer's clock can still go back afterwards |
| Never book behind the sequencer's clock | Rejected. A follower refuses entries over a day ahead, so invoices would stop. A sequencer whose clock is ahead would leave a future date in the log |
| Defer set-offs while the two clocks show different days | Rejected. It covers neither an entry in flight, nor the `settle` of an open lift, nor the invoices of a journal, nor a sequencer of 0.3.0 |
| Put an export date into the books' tables | Rejected. An entry can enter the books between an export's snapshot and its record |
| Record the length of each log with each export, and date later entries of that period after it | **Chosen.** It needs no clock, no peer and no change of the protocol |

## Details
- A closing is dropped once the entry after it has a later date, and those of an idle trustline merge. So a trustline has about one.
- A first design closed everything up to the period's end. After the loss of a disk, that would have moved a trustline's whole
  history into one export. A closing now covers only its own days, and a log that may be an old one gets none.
- A clock that is a year ahead could close a year. An export that overlaps a closing of days that have not ended removes it.

## What was undone
The first version closed on every `GET`, to cover every late entry. A tester (a model) then showed four wrong answers, three of them
in plain use ([726](bugs/726.md), [727](bugs/727.md), [728](bugs/728.md), [729](bugs/729.md)). A closing is a permanent change of later answers, so it is now made only where the node
knows both that the file is the one that is booked, and that a later entry is really late.

| First version | Why it failed | Now |
|---|---|---|
| Journals close their periods | A journal is also a view, and the node cannot tell a view from the file that is kept | Journals use booking dates, and have no state |
| A period through today gets a provisional closing, which the next request replaces or makes final | The result depended on the order of unrelated requests | Only a period that has ended closes |
| The read-only token closes, since an accounting program may use it | A reader changed the owner's files | It reads the closings, and writes none |
| A stale log closes if `entry-counts.json` confirms it | That file is rolled back with the directory | Its closing is marked, and the proof of a rollback removes it. With a peer that sends no proof, it closes nothing |
| A trustline that is opened later inherits the closings, at length 0 | One that returns after a restore looks the same, and its history was exported again | It inherits them only if both logs were empty at their first comparison. That is known only in that run, so the node saves it with the entry counts |

## Files that close nothing
A journal or a read-only export cannot move an entry, so it must not be written too early. `check_completeness` decides that from the logs, the
state of the links and the request. It saves nothing.

| Option | Result |
|---|---|
| Serve a journal through today, with a mark | Rejected. A job does not read the mark, and loses the rest of each day |
| Refuse it, unless `allow_provisional` is set | **Chosen,** although it was rejected at first because a job that overwrites the month's file needs that option. The job fails loudly, once |
| Refuse a journal without `to` | Rejected. It is the usual view, and has no last day from which another could continue |
| Refuse while a peer's clock shows the period, or this node has an unconfirmed entry of it | **Chosen.** The node knows that the period grows |
| Refuse while a sequencer has been away since before the period's end | Rejected. One absent peer would block every journal. It counts in the warning |
| Refuse only the period in which its connection ended | **Chosen.** A sequencer appends only while it is connected, so its entries in flight are of that period |
| Date each entry by its arrival at this node | Rejected. It needs no reader, but journals would differ between the two ends, and a restore loses the dates |
| Book an entry that was in flight again, at the new connection | Rejected in [clock-proofs.md](clock-proofs.md): the follower may have shown it |

## Limits
Where nothing closes and the node has no sign of a late entry, that entry stays in its own day, and a series of files that never repeats a period
lacks it ([701](bugs/701.md)).
