# 533: A pause of 5 s moved one firm's batch

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A firm paused while the lease was renewed. Long after its return, a triangle took the edges of its ring: 37.5%.
- **Cause:** It counted the lease from the time at which it read the heartbeat, so its debt entered the plan seconds after the others had started their lifts.
- **Fix:** A node deducts a queueing delay of over 0.5 s from a heartbeat.
- **Test:** `lifts_wait_for_a_firm_that_is_paused_when_the_lease_is_renewed`, which failed in 12 of 12 runs before.
- **Cost:** None.
