# 2187: One refund of two customers' overpayments is restored in full on one trustline

- **Status:** fixed.
- **Found by:** the eleventh independent test of the core, by a model.
- **Symptom:** One payer overpays an invoice of each of two customers by 100, and gets one refund of 200 that names both. `returned` restores
  200 on one trustline and dismisses the other listing. The balances are 100 and -100 instead of nothing.
- **Cause:** `returned` took every other listing of the row for an alternative, also one whose invoice the text names.
- **Fix:** `check_shared_refund` refuses it while the row is open on another trustline of which it names a further invoice. The owner
  issues an invoice for each part, or first dismisses the other listing.
- **Test:** `asks_about_a_refund_that_names_invoices_of_two_customers`, which failed before.
- **Cost:** That question. The node does not split the refund. One that does not name both invoices is still restored where the owner decides it.
