# A power loss after a failed sync loses later commits

**Status:** fixed for the ledger

**Found by:** journal (a model)

**Symptom:** By reading, and then in the durability tests: a restart without a reboot built on WAL pages that the disk never got.

**Cause:** Linux marks the pages of a failed sync as clean, so no later sync writes them.

**Fix:** The store writes its WAL again, and syncs it, before its first transaction. A checkpoint in its place would have
overwritten the database while the WAL was still damaged on disk.

**Test:** `store::tests::durability::commit_survives_although_a_sync_of_the_previous_process_has_failed`, which fails with the
rewrite disabled. It models the kernel; no real disk error was tried.

**Cost:** Each start writes the WAL once, usually 1 MiB.
