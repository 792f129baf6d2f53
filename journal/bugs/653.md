# A backup could fill the disk and stop a busy node

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** `POST /v1/backup` took the last free space, and the next commit failed.

**Cause:** The temporary copy is on the disk of the ledger.

**Fix:** On that disk, a backup starts only with the size of the databases and 8 MiB free. Downloads make their copies in turn.

**Test:** `backup_is_refused_if_it_could_fill_the_disk_of_the_node`. It was written after the fix.

**Cost:** A backup that would just have fitted is refused.
