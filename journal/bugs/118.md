# A change after a restore vanishes

**Status:** fixed

**Found by:** core (a model)

**Symptom:** A new `close` was answered `queued`, and never applied, if the backup had the same change queued and the log had
undone it since.

**Cause:** `build_change` gave it the number of the pending change, which the log then resolved as a repeat.

**Fix:** It reuses a number only while the log is complete.

**Test:** node `answers::change_after_a_restore_is_no_repeat_of_the_one_that_the_backup_has_queued`. It failed before the fix.

**Cost:** Between a start and the catch-up, each repeat of a change adds an entry.
