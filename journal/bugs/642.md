# `nohup sinbrook backup` stopped at SIGHUP

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** No backup was written if the terminal closed.

**Cause:** The fix of 621 installed handlers over signals that the parent had set to be ignored.

**Fix:** `backup` handles only the stop signals that are not ignored.

**Test:** `backup_ignores_a_hangup_under_nohup`.
Seen to fail with the program from before the fix.

**Cost:** None.
