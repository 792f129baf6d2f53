# 10517: A queued document of a covered day vanishes

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** A credit note that is dated within the last export is answered `queued`, and then neither saved nor refused. It is also the silent part of bug 10104.
- **Cause:** `resolve_document` deleted a document that the ledger answered with `Covered`.
- **Fix:** Each stored document that is not saved is listed as refused.
- **Cost:** Queued rows of a file whose day the source has by then are listed too.
- **Test:** `books/queued_credit_note_vanishes`.
