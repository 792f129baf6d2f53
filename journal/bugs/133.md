# 133: A queued release that a payment overtook was in no list

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** It left the outbox, and was neither saved nor listed as refused. No amount was wrong.
- **Cause:** `is_resolved` hid every refusal but a conflict whose key is in the log, and a payment implies the key of the release.
- **Fix:** A refusal without effect stays listed too.
- **Test:** `queued_release_that_the_payment_overtakes_is_listed_as_refused`, which failed first. The reproduction `queued_release_vanishes`
  passes.
- **Cost:** None.
