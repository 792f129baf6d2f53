# 10607: Two firms with one Xero app share an idempotency key

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The second firm's request got HTTP 400.
- **Cause:** Keys belong to the app, and both ends have the notice's number.
- **Fix:** The key has the tenant's id.
- **Cost:** Not measured.
- **Test:** `review/xero_shared_app_key`.
