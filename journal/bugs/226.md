# 226: New lifts set off an invoice whose payment was queued

- **Status:** fixed.
- **Found by:** the independent test of the core, by a model.
- **Symptom:** A payment waited for a stalled lift, because it might reverse the balance. A new loop set off the paid invoice, and the
  payment was refused.
- **Cause:** `has_waiting_hold` and `has_delayed_hold` looked only at holds.
- **Fix:** A queued or blocked payment or credit note counts as a hold: it refuses new reservations, and takes its trustline out of
  clearing.
- **Test:** `waiting_payment_keeps_new_lifts_from_its_debt`. The reproduction is `lift_passes_waiting_payment`.
- **Cost:** The trustline clears nothing while such a document waits.
