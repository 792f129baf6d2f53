# 12216: `posted-through` on an old log drops an imported receipt

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The paid invoice was set off without a question.
- **Cause:** The questions were planned on a log that lacked the receipt.
- **Fix:** [The gate](../stale-state.md) refuses it on a restored node. Afterwards it is refused for each trustline that has not caught up, and so is a change to the source `bank`.
- **Cost:** Those wait until that peer is online. A blocked or written-off trustline is not awaited, so its old log can still lack a credit.
- **Test:** `no_day_is_attested_on_a_log_that_has_not_caught_up_since_a_restore`, `checks/finds/operator/posted_day_on_stale_log_drops_credit.py`.
