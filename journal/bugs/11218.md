# 11218: A new name does not reach a trustline that was closed at the time

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** After `reopen`, the peer still had the old name.
- **Cause:** The announcement skips closed sides, and `reopen` carried no profile. It also ended at the first refusal, which a trustline in another currency causes.
- **Fix:** `reopen` carries the profile if that differs. The announcement skips trustlines in another currency; that part has no test.
- **Cost:** None.
- **Test:** `checks/finds/clients/new_name_is_never_announced.py`.
