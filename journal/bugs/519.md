# A healthy link is left out after four short outages

**Status:** fixed

**Found by:** an independent test of the fixes of clearing, a model.

**Symptom:** After four restarts 45 s apart, the next batch lacked that firm, and cleared 38%.

**Cause:** The first fix of [503](503.md) excluded a flapping link for 60 s, although it was back after 1 s, and no lift waited for it.

**Fix:** A flapping link is no longer excluded. It flaps only if it is up for under 12 s at a time, as a node that cannot finish its restart is.

**Test:** `early_lifts::link_that_has_failed_repeatedly_joins_the_next_batch`. I ran it only after the fix. The reproduction passes on real nodes.

**Cost:** Each return of a flapping link makes its neighbours plan again.
