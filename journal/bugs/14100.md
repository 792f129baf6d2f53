# 14100: No loop is cleared across a trustline with release 0.5.0

- **Status:** open, as the cost of loop detection version 8. The changelog has the upgrade step.
- **Found by:** a tester (a model), on real nodes.
- **Symptom:** One of three firms had upgraded, and nothing was cancelled in 600 s. Documents continued, and open lifts finished.
- **Cause:** `Plan`, `Batch`, `Period`, `Claim` and `Planning` have new fields, and the node offers only version 8.
- **Not fixed:** Version 7 needs a second enum of messages and a codec for each link, an estimated 120 lines, and tests of mixed networks. It was not built.
- **Test:** None in CI, which has no program of 0.5.0.
