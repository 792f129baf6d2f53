# 348: A payment for an invoice that was never posted lowered other debt

- **Status:** fixed by a question. An export of only open invoices shows it only with `--complete`.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** An invoice was issued and paid between two imports, and its credit was recorded. The next import exited with 0, and
  the balance was too low.
- **Cause:** No import reported credit that its files lack.
- **Fix:** A paid new row is `unclear` while the node has such a payment. `--complete` reports the rest as `unexplained_payment`.
  It is posted instead only if no other paid row could include that payment.
- **Test:** `reports_a_payment_whose_invoice_was_never_posted`.
- **Cost:** `--complete` fails while the program lacks a payment that names no invoice.
