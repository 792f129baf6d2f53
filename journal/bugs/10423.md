# 10423: A run ignores a reported payment whose text names a paid invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A bill that was paid by hand is paid again.
- **Cause:** The totals of the named invoices absorbed the report, whether they were open or not.
- **Fix:** [The cap of a run](../payment-run-cap.md) lets only their open amounts absorb it, and payments of its day or later.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/payrun/run_ignores_payment_that_quotes_paid_invoice.py`.
