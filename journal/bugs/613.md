# The node exited at its file limit

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** At a limit of 128, requests got 500 and the engine could not open the lift log.

**Cause:** Eight queries and downloads needed more descriptors than were reserved, and the engine opened the log for each read.

**Fix:** Their number follows the reserve, and a reader keeps the log open.

**Test:** `reader_keeps_the_lift_log_open`, `backups_and_lists_succeed_at_the_lowest_file_limit`. The tests of real nodes fail
with the program of 0.3.0.

**Cost:** Below a limit of 1,536, fewer queries and downloads run at once.
