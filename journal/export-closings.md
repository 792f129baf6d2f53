# Entries that arrive after their day was exported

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
- Refusing a journal through today would break a nightly job that overwrites the month's file. Its closing is provisional instead.
- Requests with the read-only token close periods too, because an accounting program may use that token. That can change in which
  period a late entry is, but not whether it is in one.

## Limits
A restore loses the closings since its backup. A late entry that was waiting for the next export is then in none.
