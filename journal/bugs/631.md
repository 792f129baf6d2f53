# SIGTERM took 13 s

**Status:** Fixed.

**Found by:** The independent test of the core (by models).

**Symptom:** With an open lift and an unfinished request.

**Cause:** The 10 s of the lifts started after the 3 s of the API.

**Fix:** Both start at the signal.

**Test:** `stop_signal_ends_clearing_before_the_requests`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
