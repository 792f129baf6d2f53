# A slow resolver stalled payments

**Status:** Fixed.

**Found by:** The independent test of the core (by models).

**Symptom:** With 600 absent peers, each payment took 14 s.

**Cause:** Name lookups took all 512 blocking threads.

**Fix:** At most 128 run at once.

**Test:** `stalled_resolver_leaves_threads_for_payments` and the reproduction `slow_dns_blocks_api`, which replace the resolver. The test
fails with the program of 0.3.0.

**Cost:** Dials by name wait behind slow lookups.
