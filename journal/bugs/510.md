# Campaign seeds end at 80 to 90%

**Status:** partly fixed

**Found by:** earlier journal entries, written by models, and fresh campaign seeds.

**Symptom:** Seeds 73104172, 81012781, 81013467 and 91001499 ended at 79.6, 89.6, 88.4 and 89.9%.

**Cause:** Three causes. In the first seed, excess on links of 200 to 400 ms needed 230 s to converge, and lifts began after 100 s. In the next two, a part of the network ended a shorter lease and lifted before the others planned; that fits an overlay in two parts ([504](504.md)), which I did not confirm. In the last, a flush overtook the other invoices of its burst.

**Fix:** Below about 300 firms, [flooded waits](../flooded-waits.md) last for up to 330 s. Floods cross between groups. A flush waits for one flood time, and in a small network it admits all deferred debt of the nodes that it passes; that alone left the seed at 88.7%. **Open:** a plan that needs longer than those waits, as long loops do on links of several hundred milliseconds, is still lifted unconverged. A coarser step for old excess was not tried. About 1 in 500 seeds of `histories` still misses, and so does a rare seed of `chains`; [flooded waits](../flooded-waits.md#what-still-misses) lists them.

**Test:** `campaign::regression_seeds_of_p5_and_of_endless_traffic_break_no_promise` has the four seeds, which failed before. A change of timing redraws their faults, so the new campaign `histories` is the stronger check. `open_clearing_bugs::long_loops_on_very_slow_links_converge_in_time` is expected to fail (77%).

**Cost:** Lifts in such a network can start after 330 s instead of 100 s, also because of false waits.
