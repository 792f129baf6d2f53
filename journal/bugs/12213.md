# 12213: An older state of release 0.4.0 prevails over the record

- **Status:** fixed for account codes. For the other settings the fix caused [13800](13800.md), [13806](13806.md) and [13808](13808.md), and was undone.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** An account code that the owner had moved on 0.4.0 returned with a copy or a backup from before that, and an import posted an invoice to the wrong firm.
- **Cause:** Every conversion gives its settings the same stamp, a tie keeps the node's own value, and a value that 0.4.0 had deleted has no tombstone.
  "The first conversion prevails" is wrong for a firm that returns to 0.4.0 and upgrades again, and the records that 0.5.0 has converted have no time. That order is the one to try for backups, which always precede their directory.
- **Fix:** The record of a lost run follows the disk that has lost it. So it prevails in a tie, and its complete snapshot deletes the converted settings that it lacks. The times of the files were rejected as an order, because a plain `cp` changes them.
- **Cost:** One read for each merged setting; not measured. A firm that returns to 0.4.0 and upgrades again gets the account codes of its first upgrade.
- **Test:** `converted_settings_of_the_record_replace_those_of_an_old_disk`; `checks/finds/operator/old_release_state_prevails_over_record.py`, which needs release 0.4.0.
