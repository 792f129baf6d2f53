# 10711: An open payment without a customer is skipped

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The paid debt was set off.
- **Cause:** Only invoices needed a counterparty.
- **Fix:** The row stops the import.
- **Cost:** None.
- **Test:** `outside/payment_without_customer` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
