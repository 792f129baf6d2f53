# 12134: A transfer that a later statement shows as failed keeps its bill out of runs

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** No run pays it.
- **Cause:** The import keeps only cancelled credits.
- **Not fixed:** Dismissing the report of the same row was tried and undone. Without bank references a failed row and its second attempt have one key, so runs paid twice ([13901](13901.md), [13902](13902.md)). The attention list names `approve`, which ends it.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/rejected_own_transfer_keeps_bill_unpayable.py` is expected to fail.
