# False positive levels stop clearing in trade

**Status:** partly fixed

**Found by:** earlier journal entries, written by models.

**Symptom:** With three of 300 firms sending false levels, the others cleared 3 to 14%.

**Cause:** A creditor returns excess only when it has risen above its debtor. A debtor with a deficit and a false level thus made the whole network rise without end.

**Fix:** A debtor that is over 1,000 levels above a node is trusted only up to the node's own level at its last push, plus a quarter of the node's rise in the batch. The node then returns excess to it. An honest debtor pushes that back at once, so no link is excluded. With the highest level, random levels, and levels raised by 5,000, 11 of 12 seeds each reach 90%. The twelfth has a sixth of the usual optimum, and ends at 85 to 87% with no cycle left. Levels raised by 200 or doubled pass six of six. A gap of 100 did no better.

**Open:** a firm that also returns every push behaves exactly like an honest group with high levels, and still stops the others (19 to 75% in three of five networks of 50). That needs a plan from level zero in the whole network, after which a jump proves a lie. It was designed, but not built: new epochs on all links, and a flooded generation number that decides which links are in the plan.

**Test:** `dishonest_minority::highest_levels_in_trade` and `positive_false_levels_in_trade`. I did not run them before the fix; the figures of the symptom are from the same scenario. `open_clearing_bugs::firms_that_return_every_push_at_a_false_level_do_not_stop_the_others` is expected to fail.

**Cost:** Two messages for each such return. See [flooded waits](../flooded-waits.md) for the suite.
