# A restart of the node emptied a running backup

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** `backup` into the data directory printed "Wrote" for a file without a ledger.

**Cause:** The cleanup of 621 deleted the command's temporary file. SQLite opened the path again and created an empty database.

**Fix:** The temporary directory of `backup` and the file of `--output` have the prefix `.partial-`, which the node does not delete. A backup
fails if anything else has deleted its file. A `flock` on the file was rejected, because NFS maps it to the byte-range locks that
SQLite takes.

A stop signal deletes the whole directory, so that SQLite cannot create the file again before the process exits.

**Test:** `backup_into_the_data_directory_survives_a_restart`, `backup_fails_if_its_temporary_file_is_deleted`.
The first was seen to fail with the program from before the fix, and the second in its form for a plain temporary file.

**Cost:** A node no longer deletes the file of a killed `backup` in its data directory (621).
