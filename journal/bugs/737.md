# 737: A rollback removed a closing from before its snapshot

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** An export closed a stale trustline with an unconfirmed set-off. The peer returned, and a snapshot from after that was later rolled back to.
  The set-off was in no export.
- **Cause:** A regression of the fix of [701](701.md). Only the next export confirmed such a closing, and the closing had replaced a refusal.
- **Fix:** The node confirms the closing when it next saves the entry counts after the catch-up. An export of a stale trustline with an unconfirmed entry of
  its period is refused again.
- **Test:** `export_of_a_stale_trustline_moves_late_set_offs_unless_a_rollback_has_lost_them` and
  `stale_sequencer_refuses_a_final_file_that_cannot_close_its_period`. Their new steps failed before.
- **Cost:** One write of `contacts.json`. A snapshot from before that write loses the closing, like the restore in 701.
