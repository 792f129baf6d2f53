# A stop left a copy of the ledger, and two demos collided on ports

**Status:** Fixed, within the limit below.

**Found by:** A review of the code, and the journal (by models).

**Symptom:** A `.tmp` file with the private key stayed in the data directory. The second demo's nodes could not listen.

**Cause:** The process exited without dropping the file. Ports were tested long before they were bound.

**Fix:** The node deletes such files at its stop and start, and `backup` on a stop signal. A demo reserves blocks of ports through
UDP sockets. For SIGKILL, `backup` starts a shell in its own process group, which deletes the temporary directory when a pipe from the command closes.
An anonymous file (`O_TMPFILE`) lost: SQLite opens paths with `O_NOFOLLOW`, so it would need a further VFS, and network and FAT disks lack it.

**Test:** `start_deletes_the_copy_of_an_interrupted_backup`, `concurrent_demos_get_disjoint_ports`. The tests of real nodes fail
with the program of 0.3.0. `killed_backup_leaves_no_temporary_file` failed before, and `stop_signal_leaves_no_temporary_file` covers the other signals.

**Cost:** One more process during a backup.

**Limit:** The private directory stays beside the output if that shell dies too, as in a power loss, or if there is no `/bin/sh`. The next backup into
that directory deletes it: a running backup holds a lock on its own (`backup_deletes_the_copy_that_a_power_loss_has_left_but_not_that_of_a_running_one`).
