# 6302: Planning took minutes behind a route that had become slower

- **Status:** fixed.
- **Symptom:** Seed 2114 of the histories needed 480 to 570 s for its first plan.
- **Cause:** The link's lowest transit time followed a slower route only at the rate of clock drift. Until then the extra 150 to 300 ms counted as a queue, so the node waited
  2 to 3 s before each round, and the round trip was too short for a surcharge. An earlier detection of such routes had stored the old bound, and was removed as useless.
- **Tried:** Adding the pacing delay to the round trip had no effect, because it has decayed when a message arrives. Adding twice the frame's queueing delay ended that
  plan after about 200 s, and would have added surcharges on every busy host.
- **Fix:** A delay of 10 ms to 2 s that stays within a quarter of itself for six half seconds with frames becomes the lowest transit time.
- **Test:** `long_loops_clear_soon_behind_routes_`. Its ring needed 16 to 241 s to 99% in 24 runs, and now needs 11 to 56 s. New connections over the same routes need 13 to 79 s.
- **Cost:** A queue that is as constant is taken for a route until one frame passes faster. The wait for a core is measured separately, and still counts.
