# 10317: A kill during a backup download keeps a hosted firm down

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The host refused every start, because two temporary files exceeded the quota.
- **Cause:** Only a start deletes them, and the quota was checked before it.
- **Fix:** `measure_disk_bytes` skips the temporary copies of a backup. A node writes one backup at a time, and each file keeps its size limit.
- **Cost:** A firm can use up to three times its quota during a backup.
- **Test:** `copies_of_a_backup_neither_count_against_the_quota_nor_outlast_a_start`, `checks/finds/hosting/killed_backup_keeps_firm_over_quota.py`.
