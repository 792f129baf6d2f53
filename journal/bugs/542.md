# 542: A revived lease that extended a new one ended all waits

- **Status:** fixed.
- **Found by:** an independent test of the fix of [538](538.md) on real processes, by a model.
- **Symptom:** A firm was cut off for 40 s across the end of trade. In 4 of 15 runs a triangle was then lifted in place of a ring: 38%.
- **Cause:** The invoices that were queued for that firm took a new lease first. Its old heartbeat then extended that lease and moved its start back, so trade
  counted as steady. The fix of 538 recognised only a heartbeat that arrived while no lease ran.
- **Fix:** A heartbeat that moves the start of a running lease back by over 1 s also counts as a revival, if the node's lifts are waiting.
- **Test:** `lifts_wait_for_a_revived_lease_that_extends_a_new_one`, which failed before. The three workloads of the report missed in 60 of 120 simulated runs before the fix, and in none with it and the prototype of [541](541.md).
- **Cost:** As for 538.
