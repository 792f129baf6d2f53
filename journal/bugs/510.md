# Honest networks end at 70 to 90%

**Status:** ended by [correctable lifts](../correctable-lifts.md). In release 0.4.0: partly fixed

**Found by:** earlier journal entries, written by models, and fresh campaign seeds.

**Symptom:** Campaign seeds, 7 of 17,000 fresh seeds of `histories`, and the workload `chains` with seed 7101 missed P5.

**Cause:** Lifts started before the plan was complete, for the seven reasons in [acknowledged pushes](../acknowledged-pushes.md) and the three in [flooded waits](../flooded-waits.md).

**Fix:** Those entries have each fix, and what failed. Above about 80 firms the step could prefer a shorter loop, which a [discount](../false-levels-and-few-loops.md#the-step) now prevents after a burst or steady trade. A backlog has no discount, but 80 runs with such loops in a backlog showed no miss. **Open:** long loops on slow links need longer than the waits last, and a [coarser step](../false-levels-and-few-loops.md#long-loops-on-slow-links) did not fix that. A batch of steady trade has no flooded waits.

**Test:** `histories_of_regression_seeds_keep_every_promise` and `regression_seeds_of_p5_and_of_endless_traffic_break_no_promise` have the seeds, which failed before. A change of timing redraws them. `chains` was checked only with `testnet suite`. `early_lifts::step_of_a_large_network_keeps_the_longer_of_two_loops` ended at 87.5% before the discount. `long_loops_on_very_slow_links_converge_in_time` is expected to fail.

**Cost:** Lifts can start after 330 s instead of 100 s. [Acknowledged pushes](../acknowledged-pushes.md#cost) has the messages.

**A miss in `histories`:** of 10,000 fresh seeds, seed 16,004,317 ends at 73.5% after a burst, without a fault. `burst_among_400_firms_of_an_open_seed_keeps_p5` is expected to fail. It is the open part above. One group of 11 firms clears its optimum. In the other, of 265 firms with long loops, excess moves back and forth over slow links, and its level rises by 8 in about 2 s. The waits end after 330 s, and that group clears 70,708 of 169,023.

The seed passes on 78c2f84, but no later fix causes the miss. The debts at the seed's last step were posted as one burst on the same links, in 23 runs with different timing. All 23 miss on both builds: 73.5 to 87.9% on 78c2f84, and 73.5 to 79.8% after the fixes of 533 to 539.
