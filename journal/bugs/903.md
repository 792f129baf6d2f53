# Fault tests were loosened after failures

**Status:** Partly fixed.

**Found by:** A review of the tests' history (by models).

**Symptom:** The campaign accepted a split at either end of any cut link of a firm, and any violation by a blocked key.

**Cause:** Both excuses were wider than the failures that they were added for. The second had moved into the node, which reports
every violation of a blocked key as `BlockedKey`, and the simulator ignored that reason.

**Fix:**

- The simulator records those violations, except the refusal of an entry that was in flight at the block.
- A cut excuses a split only if it is on one of the firm's two edges of that lift, and the firm has lost over half of its peers.
  The campaign counts a split at the other end as [bug 801](801.md): 2 in seeds 0 to 1,499. It does not fail on those, but a
  second test does, and is expected to.

Not done here: the bounds of the ring's messages and of the remainder, the large campaign's links over 30 ms, the excuse for a slow
disk, and the second check of the ring's last raise and of the wait in a90c3aa. The campaign still accepts the other causes of bug 801
(a lost disk, a wrong clock, a short absence), and counts each.

**Test:** `blocked_keys_beside_other_faults_break_no_promise_and_split_no_lift`, `random_faults_past_the_deadlines_split_only_firms_that_were_away`,
and `random_faults_past_the_deadlines_do_not_split_the_reachable_end_of_a_cut_link`, which is expected to fail.

**Cost:** None.

**Loosened since:** `silent_neighbour_leaves_the_plan` allows 130 s instead of 60 s for one input, because lifts now wait for a silent firm's
acknowledgement. A second reader (a model) found that within the promised 120 s of waiting, but less strict.
