# An acceptance replaced a working dial address

**Status:** Fixed.

**Found by:** The independent test of the core (by a model).

**Symptom:** After an acceptance that the inviter completed by dialing, the address at which the firm had reached it was gone.

**Cause:** The address in the invitation, which had just failed, replaced the stored one.

**Fix:** It is stored only if the trustline has none.

**Test:** `acceptance_keeps_a_dial_address_in_place_of_one_that_has_failed`. It was written with the fix.

**Cost:** None.
