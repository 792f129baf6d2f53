# 10507: An invoice that was once excluded is not excluded for a later cause

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A released invoice was factored, and set off.
- **Cause:** Any exclusion at the time of posting suppressed all later ones.
- **Fix:** The log records each start and each end of each cause ([design](../import-rows.md)). The statuses `Factored` and `Direct debit` are causes of their own.
- **Cost:** One entry when a cause ends.
- **Test:** `books/second_exclusion_cause_ignored` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
