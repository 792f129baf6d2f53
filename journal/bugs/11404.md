# 11404: A lost ledger erases the refusals and the splits

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** A queued invoice that was refused is in no list after the recovery.
- **Cause:** Both tables were only in backups. A split was found again only once both of its logs had returned, and with a new time.
- **Fix:** The ending of a refusal has its document, and a split is a setting. A recovery lists those that the disk lacks, unless they were dismissed. The record keeps the latest 4 to 8 MiB of refusals and 1,000 splits. Those that release 0.5.0 has listed remain only in backups.
- **Cost:** About 50 bytes more for each refused invoice.
- **Test:** `open_refusal_returns_once_and_a_dismissed_one_does_not`, `split_report_outlasts_the_disk`; `core/lost_ledger_erases_listed_refusals`. `operator/lost_ledger_erases_audit_list` is expected to fail.
