# 10802: The answer about factored and collected customers is lost

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** Runs paid such invoices, `all` missed later customers, and the last step of a safe start switched their set-offs on.
- **Cause:** The answer only switched set-offs off once.
- **Fix:** As [10402](10402.md) and [10514](10514.md). Switching set-offs on is refused until a later answer leaves the customer out. That answer alone ends nothing, because it may only add other customers.
- **Cost:** Ending a factoring agreement takes an import before `set-off`.
- **Test:** `user/safe_start_forgets_collected_customer`, `user/run_pays_direct_debit_invoice` and `user/collected_all_omits_later_customer` in checks/finds.
