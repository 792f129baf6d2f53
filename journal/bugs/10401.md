# 10401: A run pays a cancelled and reissued invoice again

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 2,000.00 is transferred for a debt of 1,000.00.
- **Cause:** The planner dropped what an announcement or a dispute exceeded its invoice by.
- **Fix:** [The cap of a run](../payment-run-cap.md) deducts that excess from the other bills.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/payrun/run_pays_reissued_invoice_again.py`.
