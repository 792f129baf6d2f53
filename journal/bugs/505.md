# A clean restart is not awaited

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** A clean restart of 5 s on a long loop let a triangle take its edges: 38%.

**Cause:** A shutdown switched clearing off, which its peers took for a choice and not for an outage. Only the neighbours of a failed firm waited at all, so a kill two hops from the triangle lost as much.

**Fix:** A node announces its shutdown, and its peers treat the end of that epoch as an outage. The neighbours of an absent firm [flood their wait](../flooded-waits.md).

**Test:** `early_lifts::lifts_wait_for_a_clean_restart` and `lifts_wait_for_a_killed_firm_that_is_no_neighbour`. They failed before in 21 and 24 of 27 runs. The reproduction `clean_restart_is_not_awaited` passes.

**Cost:** A batch within 120 s after a firm with considerable debt has stopped waits for it, now also after a clean stop. The announcement needs version 4 of loop detection at both ends.
