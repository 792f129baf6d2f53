# Nobody waits for an absent firm whose neighbours have restarted

**Status:** fixed

**Found by:** an independent test on real processes, by a model.

**Symptom:** Three adjacent firms of a ring stopped, and the middle one returned last. A triangle was lifted meanwhile: 38%.

**Cause:** Only a link that failed in the current run caused a flooded wait.

**Fix:** For 120 s after its first link, a node also floods waits for links with debt that have not connected in this run.

**Test:** `early_lifts::lifts_wait_for_a_firm_whose_neighbours_have_restarted`, which I ran only after the fix. The reproduction `restarted_neighbours_forget_absent_firm` passes on real nodes.

**Cost:** A node that starts beside a long-absent peer with debt can delay lifts by 120 s. In the mornings of a network with office hours, these waits are over half of all waits.
