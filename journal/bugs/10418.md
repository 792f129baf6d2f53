# 10418: No run pays a returned transfer of a customer that imports its payables

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `return …` is left out for good.
- **Cause:** The payables list it under its first number, which bounded it by zero.
- **Fix:** What the payables list beyond the open invoices counts for returns.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/payrun/run_never_pays_returned_transfer.py`.
