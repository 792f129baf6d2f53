# 134: A queued credit raised a limit that was confirmed later

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A credit note with `raise_limit` was queued. Setting `accepted_limit` to its present value was answered `saved`, and the
  credit note then raised it.
- **Cause:** `build_change` and accounts files looked only for queued changes of terms.
- **Fix:** A change of that limit is queued behind any pending credit.
- **Test:** `limit_that_follows_a_queued_credit_is_the_final_one_although_the_log_has_it_already`, and the reproduction
  `queued_raise_undoes_later_limit`, which failed before.
- **Cost:** One entry for such a change.
