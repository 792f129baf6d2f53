# 733: A lift whose settlements were both unconfirmed was in no journal

- **Status:** fixed.
- **Found by:** an independent test of the operator's tools on real processes, by a model.
- **Symptom:** The node's link failed after it had appended both `settle` entries. The day's journal was served with neither the set-off nor an accrual.
- **Cause:** The check let every unconfirmed `settle` pass as accrued. A journal accrues an edge only if the lift's other edge is committed in the period.
- **Fix:** A `settle` passes only if the journal has its effect: a commit that is accrued, or an abort that is not.
- **Test:** `unconfirmed_settlement_refuses_a_journal_unless_that_has_its_effect`, which fails without the fix.
  `unconfirmed_entry_of_the_period_refuses_a_file_that_closes_nothing` asserted the wrong answer, and now asserts the refusal.
- **Cost:** Such a journal waits for the peer.
