# 10805: A run ignores a credit note on an announced bill

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 1,700.00 is transferred for 1,500.00.
- **Cause:** As in [10401](10401.md).
- **Fix:** The same.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/user/run_ignores_credit_on_announced_bill.py`.
