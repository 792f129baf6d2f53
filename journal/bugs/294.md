# 294: A raised hold was lowered by a payment that preceded the raise

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 403058).
- **Symptom:** 200 of an invoice are held, and a later payment of 600 is other money. An export raises the hold to 600, and the
  next review ends it.
- **Cause:** The payment was compared with the sum of all holds, including the later one, and then had exactly that amount.
- **Fix:** A credit is compared only with the holds that precede it.
- **Test:** `keeps_a_raised_hold_beside_an_earlier_payment_of_its_amount`.
- **Cost:** None.
