# 260: A set-off passed a hold that was queued behind a stalled frame

- **Status:** fixed.
- **Found by:** the new campaign `answers`, and an independent test of the core on real processes (both by models).
- **Symptom:** The sequencer was paused, or the link stalled, while the follower queued an invoice and then a hold. The invoice was booked
  seconds later, and set off the held debt. A `settle` entry, the first frame of a connection and a reservation could do the same.
- **Cause:** The age of the follower's report of its holds counted from the arrival of its last frame, and only the sequencer's own
  documents were guarded.
- **Fix:** The age counts from the time at which that frame was sent, and is unknown until the follower has answered a frame. Every entry
  that is appended with an old report defers its set-offs. A follower with a queued hold aborts a new reservation of that debt.
- **Test:** `hold_that_is_queued_behind_a_delayed_proposal_precedes_its_set_off` and the tests of `campaign::answers`, which failed before:
  63 of 5,000 seeds. `queues_invoices_while_one_end_is_isolated` counted entries, and now counts those other than `mature`.
- **Cost:** One `mature` entry after such a stall, which then follows the answer `saved`. One more round trip for the sequencer's first
  document on a connection, if the follower has open invoices.
