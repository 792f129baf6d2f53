# 248: A payment recorded one receipt and explained another

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** A payment of 400 was recorded before its invoice. A day book had the invoice, that receipt and another one, and
  nothing was held.
- **Cause:** The payment matched its receipt, and also counted as unapplied credit against the other one.
- **Fix:** A payment that records a receipt is taken out of the unapplied credit.
- **Test:** `takes_an_unapplied_payment_for_only_one_receipt`.
- **Cost:** Not measured.
