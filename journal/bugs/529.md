# 529: Each restart beside a long-absent customer delays all lifts by 120 s

- **Status:** open. The fix of [523](523.md) caused it, and stays, because that bug left 62% uncleared for good.
- **Found by:** an independent test of the fixes of clearing on real processes, by a model.
- **Symptom:** A firm on no loop restarted every 60 s while its customer was off. A triangle cleared after 302 s instead of 13 s.
- **Cause:** `missing_period` starts anew in each run, and `set_missing_debt` does not know how long the peer has been away.
- **Fix:** Not tried. The node stores the start of each outage, and could pass it to loop detection.
- **Test:** `restarts_of_a_firm_with_a_long_absent_customer_do_not_add_up_their_waits` is expected to fail.
- **Cost:** None.
