# `approve-key` accepted the blocked key, or that of another partner

**Status:** Fixed.

**Found by:** The independent test of the page (by models).

**Symptom:** It reported success, and took a healthy trustline offline.

**Cause:** Only this trustline's replaced keys were checked.

**Fix:** It refuses the blocked key, each key of another partner, and this firm's replaced keys. `unblock` also works after a
wrong approval.

**Test:** `approval_refuses_the_blocked_key_and_that_of_another_firm`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
