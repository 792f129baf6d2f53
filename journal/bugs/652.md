# `backup` failed on a read-only snapshot

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** "transfers.sqlite: unable to open".

**Cause:** SQLite needs to create the index of a WAL beside the database.

**Fix:** In a directory that is not writable and has no such index, the transfers are read from a temporary copy.

**Test:** `backup_of_a_read_only_directory_has_its_transfers`, which cannot fail for root. The reproduction with a read-only mount
failed before the fix, and passes.

**Cost:** A temporary copy of the transfers.
