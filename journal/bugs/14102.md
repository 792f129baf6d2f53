# 14102: Some slow loops of 80 or more hops miss P5

- **Status:** open.
- **Found by:** seeds 140, 810 and 1,238 of `honest_networks`, of 1,500.
- **Symptom:** Loops of 81 to 94 hops are at 0 to 4% after 600 s.
- **Cause:** The plan has not converged by then. Why these take longer than the loops of [13000](13000.md) is not traced.
- **On fresh seeds:** [11 of 5,000](../honest-networks.md), from 32 hops on.
- **Test:** `slow_loops_of_open_seeds_keep_p5` is expected to fail.
