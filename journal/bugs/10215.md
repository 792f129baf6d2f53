# 10215: One failed sync in a conversion makes the ledger corrupt

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The node converted a restored backup without checksums, and refused it at each start.
- **Cause:** `PRAGMA journal_mode` returns its row before it commits, and the later error was ignored.
- **Fix:** The statement runs to its end, and its result must be `wal`.
- **Cost:** None.
- **Test:** `failed_write_in_the_conversion_of_a_restored_backup_leaves_it_intact`, `checks/finds/operator/failed_write_in_conversion_damages_ledger.py`.
