# 10311: A backup download stops a hosted firm that uses 45% of its quota

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The host stopped the firm during the download.
- **Cause:** Its two temporary copies counted against `max_disk_mb`.
- **Fix:** That of [10317](10317.md).
- **Cost:** See there.
- **Test:** The same test, and `checks/finds/hosting/backup_download_stops_hosted_firm.py`.
