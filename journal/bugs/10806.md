# 10806: With `bank`, no run pays a late invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It is left out as a direct debit, and nobody is told.
- **Cause:** The planner treated every exclusion alike.
- **Fix:** A run pays a late invoice that is dated after the source's opening day, since any payment of it was booked to the account. An older one has the cause `unreleased`, and an attention item at the customer.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/user/late_bank_invoice_is_never_paid.py`, `checks/finds/user/weekly_bank_routine_refuses_invoice.py`.
