# A restart loop stops other loops

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** A firm that restarted every few seconds stopped a triangle on which it did not lie.

**Cause:** Its creditor's excess went to it. A restarted node moves no excess for 10 s, and each outage renewed the retention of that plan.

**Fix:** A link *flaps* after four outages over at least 120 s, between which it was up for under 12 s. Its plan is then dropped at each outage, and no lift waits for it. My first fix also excluded it, which caused [519](519.md) and [521](521.md).

**Test:** `stale_state::restart_loop_stops_no_other_loop`, with intervals of 1 to 30 s. It failed before in 10 of 24 runs. The reproduction `restart_loop_blocks_other_loops` passes.

**Cost:** The other loops still wait for the first 120 s.
