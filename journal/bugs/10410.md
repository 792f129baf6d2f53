# 10410: A run pays the old account after a change to one that was once rejected

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Nothing is listed.
- **Cause:** A rejection never ended.
- **Fix:** It covers only statements that were booked before it.
- **Cost:** Not measured.
- **Test:** `owner_rejects_only_the_statement_that_it_has_seen`, `checks/finds/payrun/run_pays_old_account_after_second_change.py`.
