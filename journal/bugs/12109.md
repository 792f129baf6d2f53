# 12109: A new connector inherits the posted day of another source

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With one customer offline, it attested the day of `typed` for books that were 10 days behind.
- **Cause:** Its lower bound was the latest posted day of any trustline.
- **Fix:** The bound is the day of the last statement of receivables.
- **Cost:** Not measured.
- **Test:** `payrun/connector_inherits_posted_day_of_offline_customer`.
