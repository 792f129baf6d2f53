# 10525: A corrected issue date keeps a paid invoice open

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** An export without the invoice leaves it in the balance.
- **Cause:** Statements used the first date.
- **Fix:** As in [10515](10515.md).
- **Cost:** Not measured.
- **Test:** `checks/finds/books/corrected_issue_date_keeps_paid_invoice_open.py`.
