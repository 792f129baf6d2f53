# A restored node released the hold of a transfer that its backup lacked

- **Status:** fixed.
- **Found by:** The review of the code (a model).
- **Symptom:** The paid invoice became clearable after the restore.
- **Cause:** Every hold with the prefix of transfers counted as this store's.
- **Fix:** A hold counts only if the store has or had the transfer after which it is named. Any other stays until the owner
  releases it or imports its row again.
- **Test:** In `tests/node/transfers`: `holds::restore_keeps_the_hold_of_a_transfer_that_the_backup_lacks`, which failed with
  0.3.0.
- **Cost:** None.
