# Lifts abort without end behind a slow disk

**Status:** Fixed for syncs of up to 20 s, the slowest that were tested.

**Found by:** earlier journal entries, written by models, and fresh campaign seeds.

**Symptom:** With syncs of 4 s for days, a lift was retried every 400 s. After longer reveal timeouts for retried lifts, loops with syncs of over 8 s still missed P5.

**Cause:** The initiator learned of a slow disk elsewhere on its loop only from failures, and it took five of them to reach a long timeout. The claim also expired at the nodes
behind that disk before its reservation arrived.

**Fix:** The node that knows decides. One whose last two syncs took a second or more, and over twice as long as those of a claim's origin, ends that claim and initiates the lift itself. Its claim
carries its sync time, and lives four syncs longer.

The first form only scheduled that node's walk. A foreign walk that circled through it reset the timer each time, so 4 campaign seeds sent millions of claims. The node now starts its walk at once, ends the
others meanwhile, and passes claims on for 30 s if no lift follows.

**Test:** `loop_through_a_disk_with_syncs_of_twenty_seconds_clears` failed before. Only the campaign found the endless claims, in about one seed of 1,000; two directed
scenarios did not reproduce them. 2,400 seeds of it pass since.

**Cost:** One more walk for each such lift. A dishonest origin can make its claim hold a plan for 120 s longer.
