# 12134: A transfer that a later statement shows as failed keeps its bill out of runs

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** No run pays it.
- **Cause:** The import keeps only cancelled credits.
- **Fix:** None. Dismissing a debit of the same day and amount could pay twice if a second attempt has succeeded. The attention list names `approve`, which ends it.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/rejected_own_transfer_keeps_bill_unpayable.py` is expected to fail.
