# 529: Each restart beside a long-absent customer delayed all lifts by 120 s

- **Status:** fixed. The fix of [523](523.md) caused it.
- **Found by:** an independent test of the fixes of clearing on real processes, by a model.
- **Symptom:** A firm on no loop restarted every 60 s while its customer was off. A triangle cleared after 302 s instead of 13 s.
- **Cause:** The wait for links that have not connected started anew in each run.
- **Fix:** The list of peers already has the start of each outage. The node passes it to loop detection, whose 120 s count from then.
- **Test:** `restarts_of_a_firm_with_a_long_absent_customer_do_not_add_up_their_waits`, which failed with a limit of 150 s and now has one of 20 s. On real nodes, a triangle cleared 7 s after one such restart, and 121 s after it on commit 9b7804b.
- **Cost:** A firm that starts in the morning floods no wait for a partner that had stopped before it in the evening. Neither does a firm that ran all night.
