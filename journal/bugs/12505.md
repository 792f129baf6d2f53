# 12505: A late approval of a new key restarts a confirmed restore

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 30b8baef.
- **Symptom:** A running node was `waiting_for_owner` again, and the second confirmation ended its new tokens.
- **Cause:** Each holder's record under a replaced key required a confirmation, also after the end of the restore.
- **Fix:** Such a record starts no restore if one has ended since the last upload to that holder. Its settings pass the allow-list of 12504, and its unknown queued documents are listed as refused, because no confirmation covers them.
- **Cost:** The owner issues a document again that only a late holder had.
- **Test:** `operator/late_key_approval_restarts_confirmed_restore`, `operator/late_holder_sends_no_document_of_thief`.
