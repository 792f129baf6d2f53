# 11005: A short loop with a closed trustline is lifted before a slow plan has converged

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real processes of 3634e900.
- **Symptom:** With one closed trustline and one firm with round trips of 400 ms, 37.5% of the optimum was cancelled for good.
- **Cause:** A link without corrections waited for 256 hop times of its own node, which says nothing about a slow link elsewhere.
- **Fix:** A claim collects whether one of its edges is final, and whether one of its nodes has excess or a deficit or has heard a `Planning` flood. With both, its origin releases it and waits. That ends once the link has had its plan for 300 s.
- **Cost:** Such a loop waits for up to 23 s after the last flood. A dishonest firm can delay it by 300 s.
- **Test:** `final_links::short_loop_that_cannot_be_restored_waits_for_the_plan_of_a_slow_one`, which failed in 10 of 60 runs, and `checks/finds/clearing/closed_trustline_loses_longer_loop.py`.
