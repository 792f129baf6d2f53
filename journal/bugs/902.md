# Attack tests with one seed fail after small changes of timing

**Status:** partly fixed

**Found by:** earlier journal entries, written by models.

**Symptom:** Three tests failed after a timing change of 2 ms.

**Cause:** Real bugs that one seed in a few shows. In `restarts_during_clearing_cause_few_planner_messages`, a lift aborted on the restored link before its other edge did. The excess that resulted raised the whole network, in 5 of 12 seeds, with up to 83,000 messages.

**Fix:** The node now holds that excess until the lift has ended on both edges. Eleven of 12 seeds then need under 300 messages, and one 5,762, which is over the test's limit. Of 24 later seeds, 3 need 15,000 to 35,000. In each, a restarted node releases a small excess 10 s after its start, which raises the whole network; why it is left was not traced. For the postponements, see [516](516.md). **Open:** most attack tests still have one seed, and those in trade miss in about one seed of 20. No test fails without `adopt_distant_level`, as far as I know.

**Test:** The named tests, unchanged. The two tests of false levels have two seeds each, and those of `dishonest_planning` 21. `claim_that_has_not_gone_around_a_loop_starts_no_lift` failed with one of its two guards removed, but not with the other. It now fails with either.

**Cost:** None.
