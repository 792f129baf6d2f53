# 242: A paid invoice was posted because of unrelated credit

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** An invoice was set off and then paid as well. The next export posted another, paid invoice of that amount, which
  cancelled the overpayment.
- **Cause:** The excess of a payment counted as credit that the accounting program has too, although that lacks the set-off.
- **Fix:** The excess counts only beyond the unexported set-offs of the invoices that the payment names.
- **Test:** `posts_no_paid_invoice_for_a_payment_that_a_set_off_has_overtaken`.
- **Cost:** Such a row is `unclear`.
