# One dishonest firm delays the small loops of a small network

**Status:** Open.

**Found by:** A second reading of the tests that correctable lifts replaced (by a model).

**Symptom:** A leaf beside an honest ring of six firms floods a batch every 5 s, with a false network size and median. It passes no idle
check on. The ring's debts are below half of that median, and still wait 600 s after the last invoice.

**Cause:** Only an idle check that passes 64 nodes in a row ends a wait that false batches prolong. In a small network nearly every such
walk meets the dishonest firm. The next full batch, after at most 4,000 s, has no wait.

**Fix:** None.

**Test:** Expected to fail: `firm_that_floods_batches_and_drops_idle_checks_does_not_delay_a_small_network`. With the checks passed on,
`false_batches_do_not_delay_new_debt_beyond_p5` passes.

**Cost:** None.
