# Each restart counts as a further firm

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** After 600 restarts, ten firms had the rules of a large network, and cleared 38%.

**Cause:** Each run drew a new bit of the size sketch and of the reach, and the neighbours never forget one.

**Fix:** Both bits derive from the firm's private key. The wait for an absent firm now also depends on its share of the plan, and not only on the size of the network.

**Test:** `stale_state::restarts_do_not_count_as_further_firms`. It failed before the fix. The reproduction `restarts_inflate_network_size` passes.

**Cost:** None. A sketch that earlier releases have inflated lasts until all nodes that know it are off at once.
