# 269: A later payment ends a hold that was queued

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200684, 201442).
- **Symptom:** An export holds 200 while the peer is offline. The peer returns 18 days later, and a payment of 200 from 16 days
  after the export ends the hold. The credited 200 are clearable.
- **Cause:** `is_later_money` dated the hold by the time at which it was saved, and not by its import.
- **Fix:** The number of each hold of a difference ends with the date of its import. Holds of earlier versions keep their booking date.
- **Test:** `keeps_a_queued_hold_after_a_later_payment`.
- **Cost:** None.
