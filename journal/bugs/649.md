# `add-totals` counted a firm twice after a key replacement

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** Two files of one firm and period were added.

**Cause:** A file had only the signing key.

**Fix:** A firm with a replaced key also states `first_key`, and either key makes a duplicate.

**Test:** `totals_from_before_and_after_a_key_replacement_do_not_add_up`. It failed before the fix.

**Cost:** `add-totals` of 0.3.0 refuses a file with `first_key`.
