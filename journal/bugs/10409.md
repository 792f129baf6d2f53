# 10409: A run pays bills that the payables mark as a direct debit or as disputed

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 2,100 were transferred for 500.
- **Cause:** A row of payables kept only its open amount.
- **Fix:** Such a bill, and one with another payee, is stated or capped as zero.
- **Cost:** None.
- **Test:** `payrun/run_pays_payable_marked_as_direct_debit` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
