# 6205: A recovery record replaced a newly queued document

- **Status:** fixed.
- **Found by:** seed 3,006,429 of `lost_directories_beside_blocked_keys`.
- **Symptom:** After an old disk, a document that was answered `queued` was neither saved nor listed as refused.
- **Cause:** An outbox position is the time of submission, or the previous position plus one while the clock is behind that. The lost run and the new one
  then used the same positions, and a late holder's document or withdrawal overwrote the new document.
- **Fix:** With such a clock, a run's first submission skips up to a million positions, chosen by its time. A recovered document never replaces another one.
- **Test:** `record_replaces_no_document_that_an_old_disk_has_queued_since`, which failed before.
- **Cost:** None. A withdrawal of the lost run still meets a new document about once in a million such pairs.
