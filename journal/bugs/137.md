# 137: The repeat of a queued hold hid its queued release

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** With the peer away, a dispute, its release and the same dispute were all answered `queued`. Nothing was held in the end.
- **Cause:** Only the repeat of a saved hold was compared with the queued releases.
- **Fix:** The repeat of a queued hold gets 409 `hold_ended` too.
- **Test:** `repeat_of_a_queued_hold_whose_release_is_queued_is_refused`, which failed before.
- **Cost:** None.
