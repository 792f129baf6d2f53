# 11304: A run pays bills that were not shown

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An older invoice that arrives after the preview takes its money.
- **Cause:** The request bounded only the sum of each supplier.
- **Fix:** It has the amount of each bill and the account. A change of the day removes the preview.
- **Cost:** Not measured.
- **Test:** `pays_only_the_bills_and_the_account_of_its_preview`, `payment-runs.test.js`.
