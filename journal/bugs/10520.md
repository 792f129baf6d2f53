# 10520: A backdated invoice is never posted after an opening export

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** With `bank`, it is skipped, and its payment lowers another invoice.
- **Cause:** `build_invoice` answered `Covered` with every source.
- **Fix:** Without `books`, it is posted and excluded as late.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/backdated_invoice_never_posted_after_opening_export.py`.
