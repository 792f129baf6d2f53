# 706: Large reports fail if only the data directory is writable

**Status:** fixed. **Found by:** reports, network (models).

**Symptom:** Under the documented systemd unit, large statements, journals and exports failed or were cut off.

**Cause:** SQLite wrote its sorts to the system's temporary directory. The status was sent before the export had ended.

**Fix:** The node sets SQLite's temporary directory to the data directory. A download is complete before it is sent ([710](710.md)).
It was also suspected, and not reproduced, that gross sums can wrap in a release build. The operators of `Amount` now saturate.
Overflow checks were rejected, because a file with large amounts would then stop the node.

**Test:** `large_export_writes_no_file_outside_the_data_directory`, `large_sort_writes_to_the_given_directory`, `sums_saturate`, and the
reproduction `read_only_temporary_directory`.

**Cost:** Large sorts use the disk of the data directory.
