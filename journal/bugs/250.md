# 250: A later payment without invoices ended an earlier hold

- **Status:** fixed. It was a regression of [243](243.md).
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** An export showed an invoice of 500 as paid. Weeks later another 500 was recorded, and the next import released the
  hold.
- **Cause:** Only the amounts were compared.
- **Fix:** A payment that is dated over 5 days after the hold does not explain it, as for one that names the invoice. `--release`
  still accepts it for a partly paid invoice.
- **Test:** `keeps_a_hold_beside_an_unnamed_payment_that_is_dated_after_it`.
- **Cost:** If the bank dates the held money that late and it names no invoice, the hold stays.
