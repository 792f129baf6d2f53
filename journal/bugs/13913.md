# 13913: A run's debit below its announcement counts twice after its confirmation

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 490 of an announced 500 are sent and confirmed. The next run pays 1,510 of a bill of 2,000.
- **Cause:** The fix of [12803](12803.md) took each smaller debit for a second one.
- **Fix:** `match_payments` does so only if the log has the note of a first one.
- **Cost:** One lookup for each confirmed announcement, while a debit is pending.
- **Test:** `checks/finds/payrun/smaller_debit_of_a_run_counts_twice.py`. Also `account_caps_a_run_whatever_its_money_names`.
