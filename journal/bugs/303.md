# A used reference closed a transfer without a payment

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** `confirm-payment --transfer` said "Nothing changed", and the transfer was gone.
- **Cause:** A request without an amount was a repeat of any payment with its number.
- **Fix:** A repeat is linked only to a payment that records nothing else and has the transfer's amount and date. Otherwise it
  is a `conflict`.
- **Test:** In `tests/node/transfers`: `conservation::used_reference_does_not_close_another_transfer`, which failed with 0.3.0.
- **Cost:** None.
