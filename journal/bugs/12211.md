# 12211: A read of the source during a recovery replaces the owner's choice

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** Typed payments were no longer booked.
- **Cause:** `get_source` stored a source from partly imported logs with a new stamp.
- **Fix:** It stores nothing on a restored node.
- **Cost:** None.
- **Test:** `checks/finds/operator/read_during_recovery_reverts_source.py`.
