# An acceptance on an old backup repeated a restriction that had ended

**Status:** Partly fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** After a restore and a new invitation, `set-off off` of the backup replaced a later `on`.

**Cause:** The opening copied the set-off terms from a log that had not caught up.

**Fix:** An opening of an existing side copies none; the side keeps them. Open: if the backup lacks the trustline, the firm's
default terms are added, because the node takes the side for a new one. That only restricts set-offs, and the preview shows it. A
fix needs an outbox record that marks settings for a first opening only.

**Test:** `acceptance_on_an_old_backup_repeats_no_restriction_that_has_ended`, which failed before the fix.
`acceptance_of_a_trustline_that_the_backup_lacks_adds_no_default_restriction` is expected to fail.

**Cost:** None.
