# An unchanged accounts file after a restart ended an invitation and a waiting acceptance

**Status:** Fixed. It was a regression by [644](644.md) and [645](645.md).

**Found by:** The independent test of the fixes for files and operator tools (by a model).

**Symptom:** After a restart with the peer offline, a row with the stored limit made the peer's `accept` fail, or dropped a
waiting acceptance without a message, although both agreed with the row.

**Cause:** Every request with a document counted as a change. Until the log is complete, a restatement has a document too.

**Fix:** A request is a restatement if this firm's side has its settings after the pending changes, with or without a document.
It ends only what has other values. A repeat reuses a pending document of this run.

**Test:** `unchanged_accounts_file_after_a_restart_ends_only_an_invitation_with_another_limit`,
`unchanged_accounts_file_after_a_restart_ends_only_an_acceptance_with_another_limit`. Both failed before the fix.
So did the count of pending documents that `applies_the_terms_of_an_accounts_file_and_queues_nothing_for_its_repeat` now checks.

**Cost:** None. As since 644, the first run after each start adds one entry for each peer that has not connected.
