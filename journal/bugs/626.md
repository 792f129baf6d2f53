# A restart sent a withdrawn opening again

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** The side opened with the invitation's limits.

**Cause:** Each start submitted the opening of an accepted invitation whose side was not open.

**Fix:** It skips a trustline that has a withdrawal, a later change, or comes from a backup.

**Test:** `withdrawn_opening_is_not_sent_after_a_restart`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
