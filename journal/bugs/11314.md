# 11314: After an approval, the page pays nothing

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It names the selection as the cause.
- **Cause:** The preview had the amounts from before the approval.
- **Fix:** An approval reloads it.
- **Cost:** Not measured.
- **Test:** `payment-runs.test.js`.
