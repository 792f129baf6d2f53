# Returning a log to the true date

## Problem
After both clocks were ahead, a log kept that date: no cut-off, maturity or export, and every statement expired ([806](bugs/806.md)). Firms on one host
share a clock, so one error hits all trustlines between them.

## Options

| Option | Result |
|---|---|
| Lower the time once both clocks are behind the log | A host that restarts with an old clock gives the same readings, and would redate right logs |
| Book no jump that the monotonic clock or a third firm has not confirmed | A suspended laptop, a holiday and a corrected slow clock all jump. A clock that is wrong from the first start passes |
| Keep the time increasing, and add an offset to the true date | Due dates and delays then have two scales in one sort key |
| An operation that the follower proposes, with a confirmation in each node's settings | Needs its own retries, recovery and listing |
| **One document from each owner** (chosen) | The outbox, the recovery record and the audit list cover it. The index of documents pairs the two, so the state has no new field |

One `sinbrook confirm-date` covers all trustlines of a firm. The owner types the date, and the node refuses one that its clock does not show.

- **Books.** Notices and periods need ordered dates. So the books start that trustline again, and give each earlier entry at most the time of the reset. A notice
  of a future day joins that of today. `verify` does the same.
- **Clock proofs.** An old proof would let the sequencer jump back to the wrong date, so its code now covers the number of resets. A follower with an empty disk
  then has no proof for the entries before the reset. It accepts them because [it has signed them](bugs/804.md).

## What stays
An invoice's booking minute and default due date are part of the key of its row, which every later entry derives from the index. So an invoice that was booked under
the wrong date keeps them. That matters only with `delay_hours` or `after_due_date`, and removing the term frees it. A fix needs the reset in the stored state, and in every key.
If both ends lose their disks after a reset, and the sequencer's record has no signature, the follower refuses the entries before it.
