# A periodically reset link never clears its loop

**Status:** fixed

**Found by:** an independent test of the fixes of clearing, a model.

**Symptom:** With a reset every 15.2, 20.3 or 30.5 s, a ring cleared nothing in 605 s.

**Cause:** The exclusion of [519](519.md) ended just before the next reset, which renewed it.

**Fix:** That of 519. The tester's period of 10.2 s, which release 0.3.0 does not clear either, was not examined.

**Test:** `early_lifts::loop_clears_while_one_of_its_connections_is_reset_periodically`. I ran it only after the fix. The reproduction passes on real nodes.

**Cost:** None known.
