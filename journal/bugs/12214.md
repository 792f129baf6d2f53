# 12214: A SELECT by another program makes a restarting node exit as corrupt

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** About one in ten restarts under a query every 5 ms ended with "a page is damaged".
- **Cause:** The test for an empty WAL preceded the lock, and the other program's close then moved the WAL without checksums.
- **Fix:** The test is repeated once the connection is open.
- **Cost:** One more `stat` for each connection.
- **Test:** `checks/finds/operator/query_during_restart_reports_corrupt_ledger.py`, which repeats the race for 30 s. There is no deterministic test.
