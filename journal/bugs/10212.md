# 10212: An old copy writes its old source or account into a log

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The trustline stayed with `books` after the holder had returned `typed`.
- **Cause:** The tasks did not wait for the end of a restore, and nothing applied a returned source.
- **Fix:** They wait at the gate. A returned source replaces the former one in each log. An account from before a restore is not stated over a later one.
- **Cost:** None.
- **Test:** `logs_end_with_the_latest_source_and_account_after_a_late_holder`, `checks/finds/operator/old_disk_reverts_source_of_trustline.py`.
