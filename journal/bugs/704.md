# 704: The journal's accruals are missing or never reversed

**Status:** fixed. **Found by:** reports (a model).

**Symptom:** A journal that was written while lifts settled had a nonzero `assets:set-offs`. The accrual of a half that later aborted was never reversed.

**Cause:** The awaited edges came from the ledger's table of open lifts, which was read after the snapshot of the books, and forgets a lift when it ends.

**Fix:** Accruals follow from the snapshot alone: its open reservations, its committed edges, and a new table of aborted edges.

**Test:** `journal_accrues_an_edge_that_settles_after_its_snapshot` and `next_journal_reverses_the_accrual_of_an_aborted_edge`. Both failed before.
Since the fix of [701](701.md), the reproduction `journal_accrual_not_reversed` gets 409 for its first journal whenever the cut-off neighbour is
the sequencer. A copy with `allow_provisional=true` fails on 992c475, and passed 3 of 3 runs. A second reader, a model, found it as strict.

**Cost:** One row in the books for each aborted edge. The books are rebuilt once. Speed was not measured.
