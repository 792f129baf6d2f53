# 10408: A connector attests a day without evidence

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** After five weeks without a booked statement, the posted day advanced and ended a payment's report.
- **Cause:** It was raised to 30 days ago.
- **Fix:** Only evidence advances it. The first statement without any has the day a year ago.
- **Cost:** Not measured.
- **Test:** `payrun/connector_attests_day_without_evidence`.
