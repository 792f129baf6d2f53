# 11105: One offline customer stops the complete exports for all customers

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** From day 18 each export was refused as a whole.
- **Cause:** The draft charged all queued statements to today's quota, and one rejected statement failed the import.
- **Fix:** The draft applies only the last queued statement of each list. A rejected statement refuses only its account.
- **Cost:** None. The outbox still keeps each statement.
- **Test:** `stress/offline_customer_stops_all_imports` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
