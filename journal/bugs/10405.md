# 10405: The directory never imports later payables

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With daily set-offs, payables that followed the receivables were never read, and a run paid a paid bill.
- **Cause:** A day without its payables counted as complete.
- **Fix:** Once the directory has had payables, a day needs both. After 8 days without such a day the run fails.
- **Cost:** With weekly payables, receivables are imported weekly too.
- **Test:** `payrun/directory_never_imports_later_payables`, `test_needs_payables_`.
