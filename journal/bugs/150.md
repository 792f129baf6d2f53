# 150: A journal lacks an invoice that was in flight on a trustline that was being reopened

- **Status:** ended by [numbered exports](../provisional-reports.md). In release 0.4.0: open. It is a rest of [701](701.md).
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** The sequencer reopens a closed and settled trustline, posts an invoice, and fails before either is delivered. The follower's journal of that day is accepted
  without a warning, and the invoice is only in a repeat of that day.
- **Cause:** The peer of a closed trustline without debt does not count as offline, so its absence refuses no file.
- **Fix:** None. The follower has the same state as after any customer that has closed its trustline and left for good. A refusal would therefore stop the journal of every
  period in which a customer leaves, until that firm is written off or `--allow-provisional` is given. No code was tried. An accounting export that closes its period has the entry in the next one.
- **Test:** `journal_waits_for_the_sequencer_of_a_closed_trustline_that_left_in_its_period` is expected to fail.
- **Cost:** None.
