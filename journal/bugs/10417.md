# 10417: A cancellation does not free the whole bill

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** After a part payment and a cancelled transfer, a run pays 200 of 600.
- **Cause:** `lower_covered_announcements` raised `debited`, which the release did not undo.
- **Fix:** The script has passed since version 11. Which of its rules does that was not isolated.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/cancelled_payment_keeps_bill_unpayable.py`.
