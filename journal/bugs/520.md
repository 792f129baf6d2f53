# An earlier absence uses up the network's wait

**Status:** fixed

**Found by:** an independent test of the fixes of clearing, a model.

**Symptom:** About 135 s after a firm on no loop had stopped, lifts did not wait for another one's restart: 38%.

**Cause:** The first firm's waits counted against the limit of the series, although nothing was planned.

**Fix:** A batch starts a new series at each node that has no plan. A node with one keeps its limit, which bounds false waits.

**Test:** `early_lifts::earlier_wait_without_a_plan_does_not_shorten_the_next_one`. I ran it only after the fix. The reproduction passes on real nodes.

**Cost:** None known.
