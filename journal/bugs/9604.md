# 9604: A short loop is lifted instead of a longer one, and is not restored

- **Status:** fixed with [11005](11005.md).
- **Found by:** seed 22,001,183 of `ordinary_histories`, at 71cf9bc4.
- **Symptom:** Among 12 firms, 66.7% of the clearable debt is cancelled within 10 minutes of the release of a hold. No fault is active.
- **Trace:** The loops 8, 11, 9, 10 and 8, 11, 9, 4, 1, 10 share the debt of 2,952 that firm 10 owes firm 8. The short one is lifted after 11 s, while planning still runs. Planning ends after 34 s, and no lift restores the edge from 9 to 10 in favour of the longer loop.
- **Cause:** Earlier lifts had cancelled debt in the other direction between firms 9 and 10, so no lift there could be undone. Firm 10 refused walks on that link for the 11 s of its own hop times, and then lifted the short loop from a plan that had not converged.
- **Fix and cost:** See 11005.
- **Test:** The case `OppositeLift` of `short_loop_that_cannot_be_restored_waits_for_the_plan_of_a_slow_one`, and `release_among_12_firms_keeps_p5`, which runs the seed.
