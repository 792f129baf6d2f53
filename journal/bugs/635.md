# An invitation of 0.1.0 undid a lowered limit

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** The limit returned after the upgrade.

**Cause:** That release recorded no changes, and only a closure was checked.

**Fix:** Its invitations open only a side that has never opened.

**Test:** `invitation_of_format_1_changes_no_open_side`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
