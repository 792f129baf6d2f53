# A restore kept the older terms of a waiting acceptance

**Status:** Fixed.

**Found by:** The independent test of the fixes for files and operator tools (by a model).

**Symptom:** An acceptance of 50,000 was repeated with 1,000 before a backup. A restore beside older files applied 50,000,
without a note.

**Cause:** The backup listed only the invitation's id ([647](647.md)), which a repeated acceptance keeps.

**Fix:** The backup has a digest of the id, the limits and the account code. `restore` ends an acceptance with another digest,
and says so.

**Test:** `restore_keeps_a_waiting_acceptance_only_with_the_terms_that_it_had_at_the_backup`. It failed before the fix.

**Cost:** An acceptance that was changed after the backup must be repeated too.
