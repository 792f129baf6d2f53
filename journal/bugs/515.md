# False positive levels stop clearing in trade

**Status:** open for attackers that also forge floods (`firms_that_return_pushes_and_forge_`, expected to fail), and otherwise ended by the [scores of stalled links](../stalled-links.md), which has the rate of misses. The rest describes release 0.4.0, where it was partly fixed.

**Found by:** earlier journal entries, written by models.

**Symptom:** With three of 300 firms sending false levels, the others cleared 3 to 14%.

**Cause:** A creditor returns excess only when it has risen above its debtor. A debtor with a deficit and a false level thus made the whole network rise without end.

**Fix:** A debtor that is over 1,000 levels above a node is trusted only up to the node's own level at its last push, plus a quarter of the node's rise in the batch. The node then returns excess to it. An honest debtor pushes that back at once, so no link is excluded. With the highest level, random levels, and levels raised by 5,000, 11 of 12 seeds each reach 90%. The twelfth has a sixth of the usual optimum, and ends at 85 to 87% with no cycle left. Levels raised by 200 or doubled pass six of six. A gap of 100 did no better.

A firm that also returns every push now loses each link on which it does so from an impossible level: one that is too low, or one that stays out of reach while both ends rise.

**Open:** a firm that returns every push from a little above its creditor. Three of 300 firms with a fixed level also left the others at 64 and 81% in two of four seeds, which was not traced. [The journal](../false-levels-and-few-loops.md#returned-pushes) has the attempts, and why no local rule can detect the first.

**Test:** `dishonest_minority::highest_levels_in_trade` and `positive_false_levels_in_trade`. I did not run them before the fix; the figures of the symptom are from the same scenario. The three tests of `dishonest_planning` have 21 seeds each; without the rule, the first missed in 9 of 12. `open_clearing_bugs::firms_that_return_every_push_from_just_above_their_creditors_do_not_stop_the_others` is expected to fail.

**Cost:** Two messages for each such return. See [flooded waits](../flooded-waits.md) for the suite.

**A traced miss with a fixed level:** among 50 firms, the attacker's links left one by one, each after 32 returns and about 80 s. A loop of the distorted plan was lifted between two of those, apparently at the 100 s limit of
planning: 70% of an optimum of three loops. Limits of 32, 16 and 8 returns missed in 1, 3 and 1 of 160 fresh runs, so the limit stays. At that rate, a change of timing fails the 42 runs of
`firms_that_return_every_push_without_rising_do_not_stop_the_others` about once in four.

**At 5008714e:** the search from seed 12,000 met its first miss at 12,221 (88.0%), after about 230 runs.
