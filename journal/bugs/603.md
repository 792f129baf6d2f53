# A node that started beside `restore` or `replace-key` used the old files

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** It committed a lift before the confirmation, or ran with the replaced key and token.

**Cause:** `run_node` read the settings and the key before it waited for the lock.

**Fix:** It takes the lock first and keeps it across restarts. A restore writes the marker `restoring` first and removes it last;
only another restore runs meanwhile.

**Test:** `node_reads_its_files_only_once_it_has_the_lock`, `restore_is_complete_or_repeatable_after_a_fault_at_any_write`. The
tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
