# 295: A larger payment from before an import ended the hold of other money

- **Status:** partly fixed: if nothing had lowered the invoice before the hold, and the payment names no other invoice.
- **Found by:** the model test of payments and imports, written by a model (seeds: 300228).
- **Symptom:** An export that is two days old holds 200 of 1,000. A payment of 500 from the day of the import ends the hold.
- **Cause:** A larger payment was other money only if it was dated after the import, but the file may be older than that.
- **Fix:** A file that had that payment would have shown all of it, so it is other money. Beside earlier reductions or other named
  invoices a difference can be a part of a payment, and the date still decides.
- **Test:** `keeps_a_hold_beside_a_larger_payment_that_precedes_the_import`,
  `keeps_a_hold_beside_two_larger_payments_of_the_day_of_its_import`. `keeps_a_hold_beside_a_larger_payment_after_a_set_off` is
  expected to fail.
- **Cost:** If the program has applied only a part of the payment, the hold stays until an import with `--release`.
