# 8205: A backup rewrites the running node's copy of the decisions

- **Status:** fixed.
- **Found by:** reading the code (by a model).
- **Symptom:** A line that the node appends to `decisions.jsonl` during a backup could be dropped. The ledger keeps that decision, so only its later loss would undo it.
- **Cause:** The backup shared the start's merge, which also compacts the file.
- **Fix:** Only the writer compacts it.
- **Test:** `backup_leaves_the_copy_of_the_decisions_unchanged`, which failed before.
