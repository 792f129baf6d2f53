# 8201: The automatic block of an old disk undoes an approved key

- **Status:** fixed.
- **Found by:** a check of the promises on real processes (by a model).
- **Symptom:** A partner replaces its key, the owner approves it, and the owner's directory is rolled back. The trustline stays blocked, although the holders have the approval.
- **Cause:** The partner dials before a holder answers. The node blocks the replaced key again, and that setting has a later stamp than the approval.
- **Fix:** A change that the node derives by itself gets the stamp that follows the replaced value's, so every decision of a lost run prevails. If that removes a block that still applies,
  the next dial derives it again.
- **Test:** `automatic_block_of_an_old_disk_undoes_no_approval`.
