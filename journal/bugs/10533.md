# 10533: A returned payment is refused for the limit

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The debt stays too low.
- **Cause:** A return was checked like a new invoice.
- **Fix:** Its excess goes to `over_limit`.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/returned_payment_refused_for_limit.py`.
