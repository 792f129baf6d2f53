# 10314: A kill after the answer loses the audit record of a durable change

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** After `PUT /v1/profile` and a kill, the new name had no record.
- **Cause:** The record was only queued for the ledger's next commit, and some routes write other files.
- **Fix:** Each route waits until its record is durable before it acts. Only the routes of documents do not, since their effects are in the same ledger, behind the record.
- **Cost:** One more sync for each changing request that is no document. It was not timed.
- **Test:** `checks/finds/hosting/audit_lost_after_kill.py`.
