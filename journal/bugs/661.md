# 661: A trustline that is newer than a snapshot proved no rollback

- **Status:** fixed.
- **Found by:** an independent test of the operator's tools on real processes, by a model.
- **Symptom:** After a rollback, the node fetched the whole log of such a trustline and asked nothing. A third firm then accepted its used invitation.
- **Cause:** `log-lengths` had no record of the trustline, as after a restore.
- **Fix:** A trustline that is neither in the ledger nor in `peers.txt` at the start has the length 0. After a restore, only entries that are newer
  than it count ([660](660.md)).
- **Test:** `trustline_that_is_newer_than_the_snapshot_proves_the_rollback`, on both sides. It fails without the fix.
- **Cost:** An original that wakes asks for a confirmation if its copy has opened a trustline. A directory that an earlier build has recovered, or that has
  lost `peers.txt`, has no time of a restore, and lacks this check until its next restore.
