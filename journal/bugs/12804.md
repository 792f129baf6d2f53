# 12804: A run's debit with a bank fee in its amount counts again in full

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of [10509](10509.md).
- **Symptom:** After a debit of 1,000.50 for a confirmed announcement of 1,000.00, a run paid 0.00 of the next bill of 800.00.
- **Cause:** The import reported the whole debit, and `list_pending_payments` deducts only an open announcement.
- **Fix:** The import reports only the excess of the first such debit of a file, unless it names another invoice.
- **Cost:** A debit of twice the announced amount or more is reported in full, since `cap.rs` would deduct the announcement from its excess again. The limit of [12803](12803.md) applies to a copy in another file.
- **Test:** checks/finds/payrun/announced_debit_with_fee_counts_twice.py.
