# An import answers `queued` for documents that are only in memory

**Status:** fixed

**Found by:** clients (a model)

**Symptom:** A repeated import reported the first request's documents as `queued`, and a kill lost all 20.

**Cause:** The import read the pending documents, but the node stores one only when its own request times out.

**Fix:** The engine stores every pending document in the turn in which an import or a statement reads them, and the read waits for
that write.

**Test:** node `answers::import_answers_queued_only_for_durable_documents`. It failed before the fix.

**Cost:** A document of another request that is in flight during an import, and is then refused, is also listed as a refusal.
