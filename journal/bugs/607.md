# A relay carried a key that it had blocked

**Status:** Fixed.

**Found by:** The independent test of the operator's tools, and the independent test of the network (by models).

**Symptom:** The blocked key saved invoices on old and new relayed connections.

**Cause:** Only the target of a new call was checked.

**Fix:** The relay refuses a blocked or replaced caller, and ends each session as soon as either key is blocked. The partner
requires the key that the caller has shown to the relay.

**Test:** `relay_ends_and_refuses_the_sessions_of_a_blocked_key`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** The sessions end without a drain, like a failed link.
