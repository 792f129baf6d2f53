# 8202: An old disk that queues a document and restarts waits for its owner

- **Status:** fixed.
- **Found by:** a check of the promises on real processes (by a model).
- **Symptom:** The node stays in `waiting_for_owner`, although every holder has returned the newest record.
- **Cause:** A paused document that is newer than every record may have been withdrawn by a lost run. This one was queued after the rollback, so no lost run has had it.
- **Fix:** The rule does not apply if the record is later than everything that this disk has uploaded or confirmed. The disk has then left the lost run before that record.
- **Test:** `old_disk_that_queues_an_invoice_and_restarts_resumes_without_its_owner`, which failed before.
