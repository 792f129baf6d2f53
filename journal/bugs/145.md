# 145: A lift passed a queued hold that was saved in the batch of its reservation

- **Status:** fixed.
- **Found by:** seed 7325434 of the campaign `answers`.
- **Symptom:** A sequencer resumed from a pause, reserved the follower's debt, and then appended the hold that the follower had answered as
  `queued`. The lift committed. That hold still got its full amount, but a queued restriction of the set-off terms would be passed in the same way.
- **Cause:** The follower aborts such a reservation ([260](260.md)), but looked at its outbox only after the whole batch, which had saved the hold.
- **Fix:** It looks at the outbox at the reservation's entry.
- **Test:** `no_lift_passes_a_queued_hold_that_follows_its_reservation_in_one_batch`. Its seed failed before.
- **Cost:** Such a lift is aborted, and tried again.
