# `replace-key` and `PUT /v1/clearing` undid each other

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** The old token stayed valid, or `clearing off` was lost.

**Cause:** Two threads rewrote `config.toml` without a common lock.

**Fix:** All writers of the file in one process share a mutex, and the directory's lock excludes other processes.

**Test:** `key_replacement_and_clearing_changes_keep_each_other`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
