# Firms that start one by one delay a loop to 700 s

**Status:** fixed

**Found by:** an independent test on real processes, by a model.

**Symptom:** A triangle cleared 700 s after its last invoice, while customers on no loop started 100 s apart.

**Cause:** The lease of up to 300 s and the wait of up to 400 s for starting firms added up.

**Fix:** After a batch, that wait is shorter by the duration of the lease, and lasts at least 120 s.

**Test:** `early_lifts::firms_that_start_one_by_one_after_a_long_lease_do_not_delay_a_loop_beyond_p5` fails without the fix.

**Cost:** After a long lease, a firm that starts late is awaited for less time.
