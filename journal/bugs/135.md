# 135: The upgrade dropped a queued look-alike of a saved invoice

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** 0.3.0 had saved `A-1` and queued `A1`. After the upgrade, `A1` was neither saved nor listed.
- **Cause:** The fix of [131](131.md) covered only a first spelling that was queued too.
- **Fix:** A stored document that the log has in another spelling is listed as refused.
- **Test:** `second_of_two_look_alike_invoices_that_an_earlier_release_queued_is_listed_as_refused`, whose new case failed before.
- **Cost:** None.
