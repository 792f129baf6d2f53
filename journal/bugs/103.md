# A small step of the clock defeats the rule for an old outbox

**Status:** fixed. The [recovery record](../recovery-record.md) has each refusal of a queued document, so no clock decides. The rest describes 0.4.0

**Found by:** journal (a model)

**Symptom:** By reasoning, and then in the simulator: an invoice that was queued while the clock was 10 minutes ahead was saved
after its refusal.

**Cause:** The rule compared the time of the submission with the booking time of the last entry.

**Fix:** A record says whether it was pending while the log was up to date, or comes from a backup. Either proves the order
without a clock. `refused.txt`, beside the ledger, names each late refusal. Times decide only for a document that was queued
before a catch-up, on a directory that was then rolled back whole (row 805). See [the design](../document-decisions.md).

**Test:** simulation `answers::refused_invoice_of_an_old_disk_stays_refused_after_a_small_step_of_the_clock`, node
`answers::old_ledger_does_not_send_a_refused_document_although_the_log_has_not_grown_before`. Both failed before the fix.
`invoice_that_was_queued_before_a_catch_up_stays_refused_after_a_step_of_the_clock` shows the rest, and is expected to fail.

A real node now [detects that rollback](../rollback-detection.md) and refuses the document without a clock, unless its sequencer
is of an earlier release. The simulator has no side files, so its test stands for that case.

**Cost:** Two further syncs for each transaction with a late refusal.
