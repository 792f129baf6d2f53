# 269: A later payment ends a hold that was queued

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200684, 201442).
- **Symptom:** An export holds 200 while the peer is offline. The peer returns 18 days later, and a payment of 200 from 16 days
  after the export ends the hold. The credited 200 are clearable.
- **Cause:** `is_later_money` in `books/src/import/holds.rs` dates the hold by `booked_at`, which is when it was saved, and not by
  its import. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `keeps_a_queued_hold_after_a_later_payment`, expected to fail.
- **Cost:** None.
