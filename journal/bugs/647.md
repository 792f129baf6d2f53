# A restore beside older files revived a revoked invitation

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** A stranger accepted an invitation that was revoked before the backup.

**Cause:** A backup had no record of which invitations had ended.

**Fix:** A backup lists the ids of the unused invitations and waiting acceptances. `restore` keeps only those, and the invitations
that are newer than the backup. It prints each one that it ends. A revocation that follows both the backup and the directory is
lost like any later decision.

**Test:** `restore_keeps_only_the_invitations_that_had_not_ended_at_the_backup`. It failed before the fix.

**Cost:** One more row in a backup. A backup of an earlier release ends all unused invitations, and an acceptance that is newer
than the backup must be repeated.
