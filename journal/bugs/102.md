# A refused invoice is saved after an interrupted catch-up

**Status:** fixed. A sequencer of 0.3.0 no longer connects

**Found by:** core, operator (models)

**Symptom:** After a restore and one connection reset, a refused invoice was saved beside its replacement.

**Cause:** The follower learned of its rollback only from the last message of the catch-up, which the sequencer sent once, from
memory.

**Fix:** The sequencer sends `RolledBack` ahead of the missing entries, on every connection. Either end marks the affected outbox
records in the transaction that writes the first lost entry. With a sequencer of 0.3.0, `refused.txt` covers an old ledger, and
any growth marks the paused documents of a backup. See [the design](../document-decisions.md).

**Test:** simulation `answers::refused_invoice_of_an_old_disk_stays_refused_whichever_step_of_the_catch_up_is_interrupted` (a
reset, a power loss or the peer's kill at each step). It failed before the fix.

**Cost:** One message of ledger version 4, and the outbox record of format 4. With a sequencer of 0.3.0, a reset can still lose
the news after the rollback of a whole directory, or if the owner confirms a restore before the catch-up.
`refused_invoice_stays_refused_after_a_reset_with_a_sequencer_of_ledger_version_3` shows that, and is expected to fail.
