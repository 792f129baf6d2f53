# 734: A copied directory refused exports for a day

- **Status:** fixed.
- **Found by:** an independent test of the operator's tools on real processes, by a model.
- **Symptom:** A node that had once been restored was moved with `cp -r`, and then answered 503 as a restored one. So did a node that had lost only `peers.txt`.
- **Cause:** The start of a recovery was the modification time of the file `recovered`. The fix of [702](702.md) refuses exports on that basis.
- **Fix:** The file has the time as its content, and an empty one gets it at the next start. The refusal after the loss of `peers.txt` stays, since the
  ledger may be an old one that lacks a trustline. Its message and the manual now name that cause.
- **Test:** `moved_directory_of_an_old_restore_refuses_no_journal`, which failed before.
- **Cost:** One sync at the start of a recovery.
