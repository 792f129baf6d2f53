# A retried `clearing off` was not durable

**Status:** Fixed.

**Found by:** The independent test of the core (by models).

**Symptom:** After one failed sync, the retry was answered 200 and lost by a power loss.

**Cause:** The value in the page cache counted as saved.

**Fix:** An equal value is written again. The contacts are too, after a failed write.

**Test:** `repeated_switch_is_synced_after_a_failed_sync`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** A switch to the same value rewrites the file.
