# 7101: Most of a burst sometimes waits for the end of the hold

- **Status:** open.
- **Found by:** a test with one seed, which failed after [deferred settlements](../deferred-settlement.md) had changed the order of frames.
- **Symptom:** After 600 invoices in 30 s among 100 firms, 90% usually takes 45 to 108 s. Of 100 seeds, 5 took 210 to 264 s before that change, and 6 took 196 to 549 s after it.
  With the deferral switched off, the same two of the first 40 seeds miss, and the one of 549 s takes 212 s.
- **Cause:** In the one traced seed, the batch at 75 s leads to only 15% of the optimum, and planning resumes when its hold ends at 194 s. Two other slow seeds have
  outage floods without any fault, and a fast one has none. So an honest link is probably excluded. Which rule does that is not traced.
- **Test:** `burst_of_invoices_clears_within_140_seconds_of_its_end_with_every_seed` is expected to fail. `..._with_most_seeds` passes.
