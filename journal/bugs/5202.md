# One dishonest firm delays the small loops of a small network

**Status:** Fixed, unless the dishonest firm has a large share of all trustlines.

**Found by:** A second reading of the tests that correctable lifts replaced (by a model).

**Symptom:** A leaf beside an honest ring of six firms floods a batch every 5 s, with a false network size and median. It passes no idle
check on. The ring's debts are below half of that median, and still wait 600 s after the last invoice.

**Cause:** Only an idle check that passes 64 nodes in a row ends a wait that false batches prolong. In a small network nearly every such
walk meets the dishonest firm. The next full batch, after at most 4,000 s, has no wait.

**Fix:** For its first 124 hops a check avoids the link on which the node's last batch has arrived. From hop 62 on it ends the wait at each node that it passes,
and that node starts a check of its own. The effect must be local: an idle group beside a busy network looks exactly like one beside this attacker, and must not end
the wait of that whole network. So those 124 hops do not count toward the flood.

A first form acted from hop 32 on, and those nodes excluded their stalled links, although the others still waited. The returning links started batches, so 2 of 15 honest runs took 179 and 202 s to
90% after trade, and floods of outages added up to 14% to the messages. Such a node now counts no stalls.

Not built: counting only batches that two neighbours confirm. That spreads one hop per batch, and I estimated that two thirds of the nodes would stop waiting at half of the usual rate of invoices.

A firm that trades with most of a small network, and sends its batches to only one node, still receives nearly every check.

**Test:** `firm_that_floods_batches_and_drops_idle_checks_does_not_delay_a_small_network`, which failed before. `hub_that_floods_batches_to_one_firm_` is expected to fail.

**Cost:** In honest trade, a few nodes stop waiting for 400 s.
