# 12805: With weekly payables, daily receivables are ignored

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes, as a regression of the fix of [10405](10405.md).
- **Symptom:** Each run imported the last day that had both files, and a paid invoice was set off.
- **Cause:** Once payables had been exported, each later day needed them.
- **Fix:** Receivables without payables are imported once a later export of receivables exists.
- **Cost:** Such a firm's receivables are imported one export late.
- **Test:** `checks/finds/payrun/weekly_payables_stop_daily_receivables.py`.
