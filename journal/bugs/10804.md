# 10804: A refunded credit or a direct debit pays another invoice

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The next run pays too little.
- **Cause:** No credit paid an excluded invoice, so a refund never consumed the credit.
- **Fix:** Credit pays returns, and last the excluded invoices that are owed. An unnamed receipt of exactly the remainder of one pays it first.
- **Cost:** Not measured.
- **Test:** `checks/finds/user/direct_debit_receipt_pays_other_invoice.py`, `checks/finds/user/refunded_credit_pays_next_invoice.py`.
