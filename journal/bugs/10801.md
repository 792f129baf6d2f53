# 10801: A payment run pays a bill whose credit note waits for holders

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The supplier has queued a credit note, and the customer pays the full bill.
- **Cause:** The customer could not see that a document was queued.
- **Fix:** While the supplier reports one, announcements wait and runs omit that supplier.
- **Cost:** Not measured.
- **Test:** `checks/finds/user/run_passes_credit_that_waits_for_holders.py`.
