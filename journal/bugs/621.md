# A stop left a copy of the ledger, and two demos collided on ports

**Status:** Fixed, except for SIGKILL of `sinbrook backup`.

**Found by:** A review of the code, and the journal (by models).

**Symptom:** A `.tmp` file with the private key stayed in the data directory. The second demo's nodes could not listen.

**Cause:** The process exited without dropping the file. Ports were tested long before they were bound.

**Fix:** The node deletes such files at its stop and start, and `backup` on a stop signal. A demo reserves blocks of ports through
UDP sockets.

**Test:** `start_deletes_the_copy_of_an_interrupted_backup`, `concurrent_demos_get_disjoint_ports`. The tests of real nodes fail
with the program of 0.3.0.

**Cost:** SIGKILL of `sinbrook backup` still leaves its private temporary directory beside the output: SQLite needs a path, so the
file cannot be anonymous. No fix was tried. `killed_backup_leaves_no_temporary_file` is expected to fail, and
`stop_signal_leaves_no_temporary_file` covers the other signals.
