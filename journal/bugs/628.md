# A stalled reader of the log hung the node

**Status:** Fixed.

**Found by:** The independent test of the core (by models).

**Symptom:** The API stopped answering, and SIGTERM had no effect.

**Cause:** Each line was a blocking write.

**Fix:** The writer polls first, waits 0.1 s once, and then drops and counts lines. A logging thread would cost memory on every
node.

**Test:** `node_serves_and_stops_while_its_log_is_not_read`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** Lines are lost while the reader stalls.
