# 5502: Fresh seeds of the campaign that clear too little or do not end

- **Status:** fixed. Six of the twelve seeds were traced; they had four causes.
- **Found by:** 1,500 seeds from 77,000,000 and 8,500 from 78,000,000 of each of five sets.

| Seeds | Cause | Fix |
|---|---|---|
| 77,000,168, 78,003,645, 78,003,760 | Walks lifted an unfinished plan over a trustline on which the ledger could not undo it. After a lift in the other direction, or with held debt, no clearable debt covers the provisional amount, so the range of lifts shrinks with each lift | `can_undo_lifts` covers these cases, and such a trustline [waits](5201.md) like one without corrections |
| 77,000,739 | On slow links the wait of a trustline without corrections outlasted the timeout for dead ends. Each exclusion restarted it | A waiting link is no dead end |
| 78,002,925 | A release followed a walk around a loop at the same speed, and removed each visit before the walk returned to it | A node ends a walk that has its tag but no visit |
| 78,000,620 | Two clocks had been a day ahead (bug 806), so the lift belonged to the next cut-off. The check exempted such a log only if it was still ahead at the end | The check uses the booking time before the cut-off |

- **Test:** `final_links.rs`, `lift_cannot_be_undone_while_`, and the regression seeds. The released walk has only its seed, which any change of timing can cure.
