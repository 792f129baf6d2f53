# 12121: The status `Overpaid` drops a negative open amount

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 1,000 were set off for a debt of 800.
- **Cause:** Closing a row set its amount to zero.
- **Fix:** An overpaid invoice keeps its credit. An unclear negative amount is refused whatever its status.
- **Cost:** None.
- **Test:** `payrun/overpaid_status_drops_the_credit` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
