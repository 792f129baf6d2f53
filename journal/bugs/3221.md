# 3221: Debits to other parties were stored without expiry

- **Status:** fixed.
- **Found by:** a model, in a review of the fix of bug 3210.
- **Symptom:** `transfers.sqlite` and its backups kept every payment of wages, tax and suppliers.
- **Cause:** The fix of 3210 stored them as possible returns, and nothing deleted them.
- **Fix:** Each statement import deletes those older than 270 days. 180 would be too few: a credit waits that long, a debit is
  compared up to 60 days before it, and 30 more allow for a late review.
- **Test:** `debit_to_another_party_expires_with_its_row_key`.
- **Cost:** Two deletions by an index in each statement import. Not measured. A debit that is older cannot return a waiting credit.
