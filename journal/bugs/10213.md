# 10213: Daily backups are encrypted before the owner has the phrase

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** None of them could be restored after a lost disk.
- **Cause:** The schedule ignored `needs_phrase`.
- **Fix:** They are plain until then, as the changelog promises. Writing none would also have left the owner without a backup.
- **Cost:** Those files have the private key, with mode 0600, until they are among the oldest of 14.
- **Test:** `daily_backup_restores_without_a_phrase_that_nobody_has_seen`, `checks/finds/operator/daily_backup_needs_phrase_that_owner_lacks.py`.
