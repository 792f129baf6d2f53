# `--output` was not durable

**Status:** Fixed.

**Found by:** The independent test of the core (by models).

**Symptom:** After a power loss the export was empty.

**Cause:** The file was renamed without a sync.

**Fix:** The file and its directory are synced.

**Test:** `export_is_synced_before_it_replaces_a_file`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** Two syncs for each export.
