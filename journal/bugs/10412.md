# 10412: A matched bill's set-off is booked on account

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** As [10603](10603.md), also in Tryton, and a run then paid too little.
- **Cause:** As there.
- **Fix:** [One matching](../connector-matching.md).
- **Cost:** Not measured.
- **Test:** `payrun/connector_books_known_bill_on_account`.
