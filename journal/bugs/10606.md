# 10606: Xero's daily limit stops a third of the runs

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 32 of 96 scheduled runs failed.
- **Cause:** A new app has 1,000 calls a day, not 5,000.
- **Fix:** Xero runs every hour.
- **Cost:** A payment in Xero is seen up to an hour later, instead of 15 minutes. Idle books take 416 calls a day.
- **Test:** `review/xero_daily_limit`.
