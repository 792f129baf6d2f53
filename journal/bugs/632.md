# A slow resolver stalled payments

**Status:** Fixed.

**Found by:** The independent test of the core (by models).

**Symptom:** With 600 absent peers, each payment took 14 s.

**Cause:** Name lookups took all 512 blocking threads.

**Fix:** At most 128 run at once.

**Test:** Only the reproduction `slow_dns_blocks_api`, which replaces the resolver.

**Cost:** Dials by name wait behind slow lookups.
