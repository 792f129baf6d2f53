# 10534: An older list of payables ends the bound of a newer row

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The paid invoice is set off.
- **Cause:** `apply_payables` overwrote the bound whatever its day.
- **Fix:** The bound lasts until a list of a later day.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/older_payables_list_ends_paid_row.py`, `row_of_the_debtor_outlasts_its_lists_of_earlier_days`.
