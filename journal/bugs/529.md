# 529: Each restart beside a long-absent customer delayed all lifts by 120 s

- **Status:** fixed: the waits no longer add up. The first restart can still delay lifts by 120 s, which is the cost of [523](523.md).
- **Found by:** an independent test of the fixes of clearing on real processes, by a model.
- **Symptom:** A firm on no loop restarted every 60 s while its customer was off. A triangle cleared after 302 s instead of 13 s.
- **Cause:** The wait for links that have not connected started anew in each run.
- **Fix:** The list of peers has the start of each outage, and its last change shows until when the node has run. The time between them is deducted from the 120 s.
  A first fix deducted all time since the outage. An independent test then found 523 again: after a long stop of all firms, nobody waited for the one that had stopped first (37.5%).
- **Test:** `restarts_of_a_firm_with_a_long_absent_customer_do_not_add_up_their_waits`, which failed before, and `lifts_wait_for_a_firm_that_stops_first_and_starts_last`.
- **Cost:** After a night, a node floods no wait for a partner that had stopped over 120 s before another of its connections changed. Neither does a node that ran all night.
