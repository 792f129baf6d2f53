# An acceptance on an old backup repeated a restriction that had ended

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** After a restore and a new invitation, `set-off off` of the backup replaced a later `on`.

**Cause:** The opening copied the set-off terms from a log that had not caught up.

**Fix:** An opening of an existing side copies none; the side keeps them. If the backup lacks the trustline, the node takes the side for a new
one, and adds the firm's default terms. So the replica removes them when it sends the opening, if the synced log has that side. The
opening's consent has the terms of the invitation, which stay, so the outbox record needs no mark.

**Test:** `acceptance_on_an_old_backup_repeats_no_restriction_that_has_ended` and
`acceptance_of_a_trustline_that_the_backup_lacks_adds_no_default_restriction`. Each failed before its fix.

**Cost:** The preview of such an acceptance still shows the default terms, since the node has no log yet.
