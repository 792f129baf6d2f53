# 6302: Planning takes minutes behind a route that has become slower

- **Status:** open. Seed 2114 of the histories needs 480 to 570 s for its first plan, so any change of timing decides whether it is silent within 600 s.
- **Cause:** The link's lowest transit time follows a slower route only over minutes. Until then the extra 150 to 300 ms count as a queue, so the node waits 2 to 3 s before each round,
  and the round trip is too short for a surcharge. Excess then bounces over that link, and raises it by two steps each time. Exclusions of the stalled links restart parts of the plan.
- **Tried:** Adding the pacing delay to the round trip has no effect, because it has decayed when a message arrives. Adding twice the frame's queueing delay for excess of age 16 or more ends that
  plan after about 200 s, but the seed still failed, which was not traced. It would also add surcharges on every busy host, whose effect on the score was not measured.
- **Test:** None that fails reliably. `histories_of_regression_seeds_keep_every_promise` has the seed.
