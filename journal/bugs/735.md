# 735: The change feed listed the refusal of a number that was queued again

- **Status:** fixed.
- **Found by:** an independent test of the operator's tools on real processes, by a model.
- **Symptom:** `/v1/refusals` was empty, but `/v1/changes` still had the refusal.
- **Cause:** The store marks such a refusal like one that the owner has dismissed, which the feed keeps.
- **Fix:** The feed omits a refusal whose number is in the outbox, unless that is a conflict.
- **Test:** `feed_omits_the_refusal_of_a_number_that_is_queued_again`, which failed before.
- **Cost:** None.
