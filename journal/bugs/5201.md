# A short loop that cannot be restored takes the debt of a longer one

**Status:** Open.

**Found by:** The campaign, and a second reading of the tests that correctable lifts replaced (by models).

**Symptom:** A ring of eight firms shares two edges with a triangle, whose third trustline has corrections off. A firm of the ring is down for a minute after
the last invoice. The triangle is lifted, and under 90% of the optimum is cancelled. Release 0.4.0 waited up to two minutes for that firm.

**Cause:** A lift starts without waiting for absent firms, because a later one can correct it. A trustline allows no restore if it has corrections
off, is closed, has no room under its limit, or has passed the cut-off. Walks wait only some seconds on the first two kinds.

**Fix:** None for absent firms. In 10,000 seeds of the campaign from 50,000,000, twelve missed P5. Eleven pass since a batch waits 250 ms for the other
documents of its moment, and walks also wait on a debt above its limit. Seed 50,001,588 with blocked keys still ends at 87.3%. It has a closed trustline
and a lowered limit, but which restore it lacks was not traced.

**Test:** Expected to fail: `short_loop_that_cannot_be_restored_waits_for_a_firm_of_a_longer_one`.

**Cost:** None.
