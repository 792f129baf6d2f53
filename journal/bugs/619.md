# Relayed acceptances were dropped, and silent peers delayed dials

**Status:** Fixed.

**Found by:** The independent test of the network (by models).

**Symptom:** Over half of 64 acceptances failed. With 3,000 silent peers a redial took 20 s.

**Cause:** Calls beyond 16 were dropped. All dials shared 128 permits, which a silent peer held for a second.

**Fix:** Calls wait in a queue. Redials and peers that have answered have their own permits, and a silent peer is probed without
one until its host answers.

**Test:** `concurrent_acceptances_through_a_relay_all_succeed`, `redial_does_not_wait_for_the_first_dials_of_silent_peers`. The
tests of real nodes fail with the program of 0.3.0.

**Cost:** Each silent peer holds a socket most of the time.
