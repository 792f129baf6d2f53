# 546: A burst among 40 of 400 firms ends at 87.5%

- **Status:** ended by [correctable lifts](../correctable-lifts.md). In release 0.4.0: open.
- **Found by:** the campaign `histories` of the simulator: 1 of 5,000 seeds from 18,000,000.
- **Symptom:** Seed 18,001,320 misses 90% without a fault.
- **Cause:** Not traced. The seed passes on 78c2f84 and fails from 51ee1095 at the latest. Any change of timing redraws it, so that
  proves no regression; the rate was 1 of 6,000 on 9b7804b. It may be the open part of [510](510.md).
- **Fix:** Not tried.
- **Test:** `burst_among_40_of_400_firms_keeps_p5`, expected to fail.
- **Cost:** None.
