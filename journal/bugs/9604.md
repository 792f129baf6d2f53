# 9604: A short loop is lifted instead of a longer one, and is not restored

- **Status:** open, and only partly traced. P5 is missed, and no amount is wrong.
- **Found by:** seed 22,001,183 of `ordinary_histories`, at 71cf9bc4.
- **Symptom:** Among 12 firms, 66.7% of the clearable debt is cancelled within 10 minutes of the release of a hold. No fault is active.
- **Trace:** The loops 8, 11, 9, 10 and 8, 11, 9, 4, 1, 10 share the debt of 2,952 that firm 10 owes firm 8. The short one is lifted after 11 s, while planning still runs. Planning ends after 34 s, and no lift restores the edge from 9 to 10 in favour of the longer loop.
- **Not traced:** Why the plan does not move to the longer loop.
- **Test:** `release_among_12_firms_keeps_p5` runs the seed, and is expected to fail.
