# 10411: The repeat that finishes an interrupted run names another run

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its file is never written.
- **Cause:** Only the newest run was named.
- **Fix:** A run records its first download. The command and the attention list name each one without it.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/finished_run_is_not_named.py`.
