# 13900: A run pays an overdue bill again after a credit without a number

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With `books` and two bills of 1,000, the run pays the overdue one, which that credit has paid.
- **Cause:** The fix of [10535](10535.md) named the clearable invoice of the credit's amount.
- **Fix:** That fix is undone.
- **Cost:** [10535](10535.md) is open again.
- **Test:** `checks/finds/payrun/unnamed_credit_for_overdue_bill_is_paid_again.py`.
