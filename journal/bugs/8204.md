# 8204: An old disk whose upload is interrupted waits for its owner

- **Status:** fixed.
- **Found by:** a check of the promises on real processes (by a model).
- **Symptom:** An old ledger is killed just after its start. A peer then proves the loss, and the node stays in `waiting_for_owner` although all holders answer.
- **Cause:** The stamp of a segment is durable before it leaves. No holder had received that one, so each looked like one with an old record.
- **Fix:** The node keeps the stamp that a holder has confirmed, instead of the time of the confirmation. A complete record that reaches it counts as current.
- **Test:** `old_disk_whose_upload_is_interrupted_resumes_without_its_owner`, which failed before.
