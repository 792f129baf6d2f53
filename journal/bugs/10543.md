# 10543: The payment of an opening invoice becomes an overpayment

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The invoice stays open beside the credit.
- **Cause:** No credit paid an invoice that is excluded as late.
- **Fix:** Credit pays it, in either order.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/opening_invoice_payment_becomes_overpayment.py`, `opening_invoice_is_paid_by_a_bank_row_in_either_order`.
