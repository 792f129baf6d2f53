# A follower with a slow clock refuses the entry of its own proposal

**Status:** Fixed.

**Found by:** Seed 14,006,880 of the campaign's first set.

**Symptom:** After three idle days, a follower proposes a document and loses power before the entry arrives. It restarts with a clock
that is years behind, and reports a violation by its honest sequencer: "a booking time is more than a day ahead of this node's clock".
The trustline does not sync until that clock is corrected.

**Cause:** The follower renewed the proof of its clock only when a frame arrived, and none does on an idle link. The sequencer books a
proposal at once, so it held only a proof that was three days older than the entry.

**Fix:** The follower also renews a due proof before it proposes documents. No format changes. A follower of an earlier build keeps the bug.

**Test:** `connections::follower_that_proposes_after_idle_days_catches_up_while_its_clock_is_years_behind` and
`campaign::proposal_after_idle_days_and_a_restart_with_a_slow_clock_cause_no_violation` failed before.

**Cost:** At most one more message on a trustline every six hours.
