# 12220: Two replaced holders complete a recovery

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A firm without an open port recovers from a replaced holder. It ends `running`, and saves a withdrawn invoice.
- **Cause:** `choose_holders` replaces a majority while that is away, so quorums of the old and the new list share no holder.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/operator/replaced_holders_complete_recovery.py` is expected to fail. It is not in CI.
