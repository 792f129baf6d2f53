# A queued document drops `raise_limit`

**Status:** fixed

**Found by:** core, clients (models)

**Symptom:** With the peer off, the document was queued, and later refused over the firm's own limit.

**Cause:** The API raised the limit only after an immediate refusal.

**Fix:** The option is part of the outbox record.

**Test:** node `answers::queued_document_raises_its_limit_after_a_restart`. It was written after the fix.

**Cost:** Such a request supersedes the trustline's open invitations at once, although it may need no higher limit.
