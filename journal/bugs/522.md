# A queued hold ends the wait for a paused firm

**Status:** fixed

**Found by:** an independent test on real processes, by a model.

**Symptom:** A customer of a paused firm announced a payment of 1.00. A triangle was then lifted in place of a ring of eight: 38%.

**Cause:** A hold that is not saved takes its link out of the plan. That counted as a switch, for which no lift waits.

**Fix:** It counts as an outage.

**Test:** `early_lifts::lifts_wait_for_a_paused_firm_whose_customer_queues_a_hold`, which I ran only after the fix. The reproduction `queued_hold_ends_wait` passes on real nodes.

**Cost:** A delayed hold on a healthy link can delay lifts by about 10 s, and by up to 120 s while it waits.
