# 808: A raised approval limit made an honest sequencer a violator

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** With a clock that was two days wrong, the limit was doubled three times on one date, and each was used up. The trustline stopped.
- **Cause:** A regression of the fix of [804](804.md). It divided each invoice by the limit of its moment, so one date could count as several limits.
- **Fix:** It divides the sum of each date by the limit that approved its last invoice, so a date counts as one limit at most.
- **Test:** `raised_approval_limits_of_one_past_day_count_as_one`, which failed before.
- **Cost:** None. A wrong clock that passes three booking dates in 24 hours, as after an outage or a correction, can still cause the violation if
  they use over two limits (read, not tried).
