# Dropped and forged messages break the 90% in trade

**Status:** open for attackers with many links (`firms_that_keep_pushes_on_many_links_`, expected to fail), and otherwise ended by the [scores of stalled links](../stalled-links.md), which has the rate of misses. The rest describes release 0.4.0, where it was partly fixed.

**Found by:** earlier journal entries, written by models.

**Symptom:** With 1% of the firms dropping probes or postponements, or forging ids, ages or requests, the others missed 90% in some runs.

**Cause:** Loops through the attackers stay planned but are never lifted. After any claim had timed out in trade, every node on its loop also reset its upstream link, whose debt then waited for another batch.

**Fix:** A creditor that still has a timed-out claim confirms its release, and only a link without that confirmation is reset. Misses in 24 seeds of 300 firms: dropped claims 1 (4 before), dropped postponements 0, forged ids 0. In steady trade an excluded link now stays out until 120 s after that trade, at most for 2,000 s, so that the last batch is planned without it. Dropped probes then miss in 1 of 24 seeds instead of 3; [acknowledged pushes](../acknowledged-pushes.md#attacks) has the other counts. Of five attacks in trade that missed before, three now pass 20 seeds. `dropped_claims_in_trade` and `forged_claim_vote` end at 88% in seed 9, whose optimum is small, with no cycle left. **Open:** the rest of the plan is lifted before any attacker is found, which can cost over 10%. False ages missed in 1 of 12 seeds, and so did ignored probes. A firm that answered each probe with a release left the others at 25 to 59%. It now [loses those links](../false-levels-and-few-loops.md#released-walks), and 9 of 10 seeds reach 90%. One that poses as a dead end, or adds a report to each release, is not detected. False plan sizes were not examined.

**Test:** `dishonest_minority::dropped_postponements` and `dropped_claims_in_trade` each failed during this work without the confirmation. `dishonest_minority::firms_that_answer_every_probe_with_a_release_do_not_stop_the_others` failed before its rule. `open_clearing_bugs::firms_that_answer_every_probe_with_a_backtrack_do_not_stop_the_others` is expected to fail.

**Cost:** One more release for each hop of a timed-out claim. A node of release 0.3.0 confirms nothing, so its links are reset as before.

**Misses on fresh seeds:** on 78c2f84, the 58 attack tests missed in 8 of 348 runs with seeds 2 to 6 and 9. Seven were in seed 9. All were in trade, ended with no cycle left, and had an optimum of 10,000 to 17,000.
Without the attackers' invented messages that seed has an optimum of 327,000, and passes. Those messages start batches so often that few loops are left, and one wrong lift then costs over 10%. An unrelated
change of timing left 1 miss in six of those seven tests, so which of them fail is a matter of the draw. The rate was not compared with that of 9b7804b, and no fix was found.
`attacks_in_trade_that_leave_few_loops_do_not_stop_the_others` is expected to fail.

**At 5008714e:** the search from seed 12,000 met its first miss at 12,107 (87.7%), after about 120 runs.
