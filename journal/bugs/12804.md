# 12804: A run's debit with a bank fee in its amount counts again in full

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of [10509](10509.md).
- **Symptom:** After a debit of 1,000.50 for a confirmed announcement of 1,000.00, a run paid 0.00 of the next bill of 800.00.
- **Cause:** The import reported the whole debit, and `list_pending_payments` deducts only an open announcement.
- **Fix:** The import reports only the excess of the first such debit, unless it names another invoice. The text of that report marks it, so a run deducts the announcement once however large the excess is.
- **Cost:** As [12803](12803.md).
- **Test:** The tests of [12803](12803.md), and `checks/finds/payrun/announced_debit_with_fee_counts_twice.py`.
