# 12213: An older state of release 0.4.0 prevails over the record

- **Status:** open. No fix was built.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** An account code that the owner had moved on 0.4.0 returned with a copy or a backup from before that, and an import posted an invoice to the wrong firm.
- **Cause:** Every conversion gives its settings the same stamp, a tie keeps the node's own value, and a value that 0.4.0 had deleted has no tombstone.
- **Options:** The missing tombstones need one converted state to replace the other whole, and so an order of the two. The files' times are wrong after a plain `cp`, and the old copy would then drop later
  blocks. "The first conversion prevails" is wrong for a firm that returns to 0.4.0 and upgrades again, and the records that 0.5.0 has converted have no time. That order is the one to try for backups, which always precede their directory.
- **Test:** `checks/finds/operator/old_release_state_prevails_over_record.py` is expected to fail. It needs release 0.4.0.
