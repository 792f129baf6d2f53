# A lowered credit note was reported as saved

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** A credit note that was corrected from 300 to 30 was `already_saved`.

**Cause:** `find_conflict` saw only higher amounts.

**Fix:** A lower total is a `conflict` for a credit note, and for an invoice of which too little is open to hold the difference.

**Test:** `reports_a_lower_total_that_no_hold_covers_as_a_conflict`.

**Cost:** Not measured.
