# A waiting acceptance overwrote a later account code

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** The code of the acceptance replaced one that the owner had set while it waited.

**Cause:** The acceptance kept its code until the inviter answered.

**Fix:** Setting or removing a code takes it out of the waiting acceptance.

**Test:** `waiting_acceptance_outlasts_other_terms_and_keeps_a_later_account_code`. It failed before the fix.

**Cost:** None.
