# An acceptance after a restore wrote the backup's limit over a lowered one

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** A limit lowered from 50,000 to 10 after the backup returned with a new invitation, and an invoice of 40,000 was
saved.

**Cause:** The fix of 606 kept a limit by copying it into the opening, from a log that had not caught up.

**Fix:** The acceptance records which limits it omits, and the opening has no setting for them, as at the inviter. The page had
the same mistake: it sent back the preview's daily approval limit. It now sends that only if it was changed.

**Test:** `acceptance_on_an_old_backup_keeps_a_limit_that_was_lowered_since`.
Seen to fail with the program from before the fix.

**Cost:** A waiting acceptance has one more optional field in `contacts.json`.
