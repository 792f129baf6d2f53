# 12502: A small firm without an open port loses all logins in each recovery

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes, as a regression of the fix of [12201](12201.md).
- **Symptom:** Both of its holders answered. It had to confirm the restore, and that ended each token and password.
- **Cause:** Each confirmation ended the access from before the restore.
- **Fix:** A confirmation keeps that access if each known holder has returned a complete record under the current key. The firm must still confirm, because it may have had more holders.
- **Cost:** A revocation that only an unknown holder has takes effect only when that holder connects, as in 0.5.0.
- **Test:** `checks/finds/operator/confirmation_ends_logins_that_all_holders_returned.py`.
