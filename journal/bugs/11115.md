# 11115: A backup restarts a hosted firm at 71% of its quota

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** Backups were cut off without an answer.
- **Cause:** That of [10311](10311.md).
- **Fix:** That of [10317](10317.md).
- **Cost:** See there.
- **Test:** The same test. `checks/finds/stress/backup_restarts_hosted_firm.py` shows it with 500,000 invoices, and was not run again.
