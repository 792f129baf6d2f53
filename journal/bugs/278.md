# 278: A payment from before an export lowers the hold that this confirms

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 300112).
- **Symptom:** 400 of 600 are held, the other 200 are paid, and an export shows the invoice as paid. A payment of 200 then ends
  the whole hold.
- **Cause:** An export that confirmed a hold left it in place, so the earlier payment still counted towards it.
- **Fix:** Such an export replaces the hold if credits have followed it.
- **Test:** `keeps_a_confirmed_hold_beside_the_payment_that_preceded_the_export`.
- **Cost:** Two entries in that case. With a peer of release 0.3.0 the hold is not replaced.
